/** Patches production classes, so that a test can show that its checks detect a broken rule. */
@NullMarked
package io.epochlog.testkit.mutation;

import org.jspecify.annotations.NullMarked;
