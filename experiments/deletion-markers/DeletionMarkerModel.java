import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One topic name, one group, and a coordinator that applies metadata late and loses its uncommitted writes. */
public final class DeletionMarkerModel {
    enum Variant {
        DESIGN,
        /** Only a running coordinator marks a deletion. */
        NO_MARKING_AT_LOAD,
        /** A load marks every subscribed name that was ever deleted. */
        NO_DELETION_INDEX,
        /** A join or leave can precede the application of earlier metadata. */
        REQUEST_OVERTAKES_METADATA,
        EMPTY_GROUP_LOSES_MARKER
    }

    /** The content of the offsets log. */
    record State(boolean subscribed, boolean marked, boolean hasOffsets, boolean deletionApplied) {}

    private final Variant variant;
    /** The committed state, followed by those of the uncommitted writes. */
    private final List<State> states = new ArrayList<>(List.of(new State(false, false, false, false)));
    /** For each of {@code states}, whether the group was subscribed after its last request before the deletion. */
    private final List<Boolean> expectations = new ArrayList<>(List.of(false));
    /** 0 before the deletion, 1 while the topic is absent, and 2 after its recreation. */
    private int metadataIndex;

    private DeletionMarkerModel(Variant variant) {
        this.variant = variant;
    }

    public static void main(String[] arguments) {
        for (Variant variant : Variant.values()) {
            int violationCount = 0;
            for (int seed = 0; seed < 1_000_000; seed++) {
                violationCount += new DeletionMarkerModel(variant).runSchedule(new SplittableRandom(seed)) ? 0 : 1;
            }
            System.out.println(variant + ": violationCount=" + violationCount);
            if ((violationCount == 0) != (variant == Variant.DESIGN)) {
                System.exit(1);
            }
        }
    }

    /** Returns whether the group finally has first offsets exactly if it was subscribed at the deletion. */
    private boolean runSchedule(SplittableRandom random) {
        for (int step = 0; step < 20 || metadataIndex < 2; step++) {
            switch (random.nextInt(6)) {
                case 0 -> metadataIndex = Math.min(2, metadataIndex + 1);
                case 1 -> applyMetadata(false);
                case 2, 3 -> changeSubscription(!states.getLast().subscribed());
                case 4 -> keepState(random.nextInt(states.size()), false);
                default -> {
                    keepState(random.nextInt(states.size()), true);
                    applyMetadata(true);
                }
            }
        }
        applyMetadata(false);
        changeSubscription(true);
        return states.getLast().hasOffsets() == expectations.getLast();
    }

    /** Commits the writes up to {@code index}. A failover loses the later ones. */
    private void keepState(int index, boolean isFailover) {
        for (List<?> values : List.of(states, expectations)) {
            values.subList(isFailover ? index + 1 : values.size(), values.size()).clear();
            values.subList(0, index).clear();
        }
    }

    private void changeSubscription(boolean subscribed) {
        if (variant != Variant.REQUEST_OVERTAKES_METADATA) {
            applyMetadata(false);
        }
        State state = states.getLast();
        boolean marked = state.marked() && (subscribed || variant != Variant.EMPTY_GROUP_LOSES_MARKER);
        appendState(subscribed, marked, state.deletionApplied());
    }

    private void applyMetadata(boolean isLoad) {
        State state = states.getLast();
        boolean isNew = !state.deletionApplied() || (isLoad && variant == Variant.NO_DELETION_INDEX);
        boolean marks = metadataIndex > 0 && isNew && !(isLoad && variant == Variant.NO_MARKING_AT_LOAD);
        appendState(state.subscribed(), state.marked() || (marks && state.subscribed()), metadataIndex > 0);
    }

    private void appendState(boolean subscribed, boolean marked, boolean deletionApplied) {
        boolean storesOffsets = marked && subscribed && metadataIndex == 2;
        states.add(new State(
                subscribed, marked && !storesOffsets, states.getLast().hasOffsets() || storesOffsets, deletionApplied));
        expectations.add(metadataIndex == 0 ? subscribed : expectations.getLast());
    }
}
