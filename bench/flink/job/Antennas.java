import java.io.Serializable;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.*;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * A replayable source with one split for each of the scenario's sources. Unit `u` falls due `u + 1` periods
 * after `start`, both in milliseconds. Event time counts units.
 */
record Antennas(Layout layout, long start, double period) implements Source<Chunk, Antennas.Split, List<Antennas.Split>> {
    record Split(int source, long unit) implements SourceSplit, Serializable {
        @Override public String splitId() { return "source" + source; }
    }

    @Override
    public SplitEnumerator<Split, List<Split>> createEnumerator(SplitEnumeratorContext<Split> context) {
        List<Split> splits = new ArrayList<>();
        for (int source = 0; source < layout.antennas.length; source++) splits.add(new Split(source, 0));
        return restoreEnumerator(context, splits);
    }

    @Override
    public SplitEnumerator<Split, List<Split>> restoreEnumerator(SplitEnumeratorContext<Split> context, List<Split> left) {
        return new SplitEnumerator<>() {
            /** Each split goes to the reader with the fewest antennas. The scenario lists the widest first. */
            @Override
            public void addReader(int subtask) {
                if (context.registeredReaders().size() < context.currentParallelism()) return;
                List<Integer> loads = new ArrayList<>(Collections.nCopies(context.currentParallelism(), 0));
                for (Split split : left) {
                    int reader = loads.indexOf(Collections.min(loads));
                    loads.set(reader, loads.get(reader) + layout.antennas[split.source]);
                    context.assignSplit(split, reader);
                }
                left.clear();
            }

            @Override public void addSplitsBack(List<Split> splits, int subtask) { left.addAll(splits); }
            @Override public List<Split> snapshotState(long checkpoint) { return new ArrayList<>(left); }
            @Override public void handleSplitRequest(int subtask, String host) {}
            @Override public void start() {}
            @Override public void close() {}
        };
    }

    @Override
    public SourceReader<Chunk, Split> createReader(SourceReaderContext context) {
        return new SourceReader<>() {
            private final Queue<Split> splits = new PriorityQueue<>(Comparator.comparingLong(Split::unit));
            private final CompletableFuture<Void> assigned = new CompletableFuture<>();

            @Override
            public InputStatus pollNext(ReaderOutput<Chunk> output) {
                if (splits.isEmpty() || untilDue() > 0) return InputStatus.NOTHING_AVAILABLE;
                Split split = splits.remove();
                layout.send(split.source, split.unit, output::collect);
                splits.add(new Split(split.source, split.unit + 1));
                output.emitWatermark(new Watermark(splits.element().unit));
                return InputStatus.MORE_AVAILABLE;
            }

            @Override
            public CompletableFuture<Void> isAvailable() {
                if (splits.isEmpty()) return assigned;
                return new CompletableFuture<Void>().completeOnTimeout(null, untilDue(), TimeUnit.MILLISECONDS);
            }

            @Override
            public void addSplits(List<Split> more) {
                splits.addAll(more);
                assigned.complete(null);
            }

            private long untilDue() {
                return start + (long) ((splits.element().unit + 1) * period) - System.currentTimeMillis();
            }

            @Override public List<Split> snapshotState(long checkpoint) { return new ArrayList<>(splits); }
            @Override public void notifyNoMoreSplits() {}
            @Override public void start() {}
            @Override public void close() {}
        };
    }

    @Override public Boundedness getBoundedness() { return Boundedness.CONTINUOUS_UNBOUNDED; }
    @Override public SimpleVersionedSerializer<Split> getSplitSerializer() { return new Plain<>(); }
    @Override public SimpleVersionedSerializer<List<Split>> getEnumeratorCheckpointSerializer() { return new Plain<>(); }
}
