package io.epochlog.groups.common;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.epochlog.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Compiles subscriptions' regular expressions within size limits, and matches them against topic names in short steps, so
 * that no number of expressions or topics blocks the group thread, to which it is confined.
 */
public final class RegexMatcher {
    static final int MAX_REGEX_LENGTH = 3_000;
    /** The library's matcher recurses once per instruction, and 5,000 frames nearly fill a stack of 1 MiB. */
    static final int MAX_PROGRAM_SIZE = 3_000;

    /** Bounds the recursion of the library's compiler. */
    private static final int MAX_PARENTHESIS_COUNT = 500;

    private static final int MAX_COMPILATION_COST = 200_000;
    private static final int UNICODE_CLASS_COST = 2_000;
    /** Instructions times characters per step: at most about 10 ms. */
    private static final int STEP_COST = 1_000_000;

    private static final int STEP_INTERVAL_MS = 1;
    private static final Pattern COSTLY_SYNTAX = Pattern.compile("\\{(\\d{1,9}),?(\\d{0,9})\\}|\\\\[pP]");

    private final EventLoop loop;
    private final Set<Job> jobs = new LinkedHashSet<>();
    private boolean stepScheduled;

    /** The topic names that one expression has yet to be matched against. */
    public interface Job {
        boolean hasUnmatchedNames();

        /** Returns the cost: the expression's instructions times the name's characters. */
        int matchNextName();

        void handleCompletion();
    }

    public RegexMatcher(EventLoop loop) {
        this.loop = loop;
    }

    /** Throws INVALID_REGULAR_EXPRESSION for an expression that is malformed or too large. */
    public static Pattern compileRegex(String regex) {
        if (regex.length() > MAX_REGEX_LENGTH) {
            throw createError("has more than " + MAX_REGEX_LENGTH + " characters");
        }
        if (regex.chars().filter(character -> character == '(').count() > MAX_PARENTHESIS_COUNT) {
            throw createError("has more than " + MAX_PARENTHESIS_COUNT + " opening parentheses");
        }
        // Case folding visits every code point of a range.
        if (regex.contains("\\x{") || !StandardCharsets.US_ASCII.newEncoder().canEncode(regex)) {
            throw createError("has a non-ASCII character or \\x{...}, but topic names are ASCII");
        }
        if (estimateCompilationCost(regex) > MAX_COMPILATION_COST) {
            throw createError("is too large with its repetitions {n,m} expanded; use * or + instead");
        }
        try {
            Pattern pattern = Pattern.compile(regex);
            if (pattern.programSize() > MAX_PROGRAM_SIZE) {
                throw createError("compiles to programSize=" + pattern.programSize() + ", above " + MAX_PROGRAM_SIZE);
            }
            return pattern;
        } catch (PatternSyntaxException exception) {
            throw createError("is not a valid RE2 expression: " + exception.getDescription());
        }
    }

    public void addJob(Job job) {
        jobs.add(job);
        scheduleStep();
    }

    public void cancelJob(Job job) {
        jobs.remove(job);
    }

    /** An upper bound that needs no parser: the repetition of a group counts as a repetition of all text before it. */
    private static long estimateCompilationCost(String regex) {
        long cost = 0;
        int position = 0;
        for (var match = COSTLY_SYNTAX.matcher(regex);
                cost <= MAX_COMPILATION_COST && match.find();
                position = match.end()) {
            cost += match.end() - position;
            if (match.group(1) == null) {
                cost += UNICODE_CLASS_COST;
                continue;
            }
            long count = Math.max(1, Math.max(Long.parseLong(match.group(1)), Long.parseLong("0" + match.group(2))));
            boolean mayRepeatGroup =
                    regex.startsWith(")", match.start() - 1) || regex.startsWith("\\E", match.start() - 2);
            cost = mayRepeatGroup ? cost * count : cost + 2 * count;
        }
        return cost;
    }

    private static ApiException createError(String problem) {
        return Errors.INVALID_REGULAR_EXPRESSION.exception("SubscribedTopicRegex " + problem);
    }

    private void scheduleStep() {
        if (!stepScheduled && !jobs.isEmpty()) {
            stepScheduled = true;
            loop.scheduleMs(STEP_INTERVAL_MS, this::runStep);
        }
    }

    private void runStep() {
        stepScheduled = false;
        for (int cost = 0; cost < STEP_COST && !jobs.isEmpty(); ) {
            Job job = jobs.iterator().next();
            jobs.remove(job);
            while (cost < STEP_COST && job.hasUnmatchedNames()) {
                cost += job.matchNextName();
            }
            if (job.hasUnmatchedNames()) {
                jobs.add(job);
            } else {
                job.handleCompletion();
            }
        }
        scheduleStep();
    }
}
