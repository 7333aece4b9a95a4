package io.epochlog.runtime;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Suggests the setting that a misspelled key was meant to be. A similar key is not enough: {@code retention.ms} is the
 * nearest to {@code segment.ms}, and following that suggestion would delete records. So the keys must have the same words.
 */
public final class KeySpelling {
    /** In a shorter word, such as {@code ms} or {@code max}, another letter gives another meaning. */
    private static final int MIN_EDITED_WORD_LENGTH = 4;

    private KeySpelling() {}

    /** Returns {@code "; did you mean KEY?"}, or an empty string if {@code key} misspells none of {@code knownKeys}. */
    public static String formatSuggestion(String key, Collection<String> knownKeys) {
        List<String> words = splitWords(key);
        return knownKeys.stream()
                .filter(knownKey -> haveSameWords(words, splitWords(knownKey)))
                .findFirst()
                .map(knownKey -> "; did you mean " + knownKey + "?")
                .orElse("");
    }

    private static List<String> splitWords(String key) {
        return List.of(key.strip().toLowerCase(Locale.ROOT).split("[._ -]+", -1));
    }

    private static boolean haveSameWords(List<String> words, List<String> knownWords) {
        return words.size() == knownWords.size()
                && IntStream.range(0, words.size())
                        .allMatch(index -> isSameWord(words.get(index), knownWords.get(index)));
    }

    /** Allows one transposition, and in a long word one added, missing or replaced letter instead. */
    private static boolean isSameWord(String word, String knownWord) {
        int mismatchIndex = Arrays.mismatch(word.toCharArray(), knownWord.toCharArray());
        if (mismatchIndex < 0) {
            return true;
        }
        String suffix = word.substring(mismatchIndex) + "..";
        String knownSuffix = knownWord.substring(mismatchIndex) + "..";
        return knownSuffix.equals("" + suffix.charAt(1) + suffix.charAt(0) + suffix.substring(2))
                || (knownWord.length() >= MIN_EDITED_WORD_LENGTH
                        && (suffix.substring(1).equals(knownSuffix)
                                || suffix.equals(knownSuffix.substring(1))
                                || suffix.substring(1).equals(knownSuffix.substring(1))));
    }
}
