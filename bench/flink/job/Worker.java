import java.util.*;
import org.apache.flink.core.memory.DataInputViewStreamWrapper;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputViewStreamWrapper;
import org.apache.flink.runtime.state.*;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Gathers the chunks of each unit, and runs the kernel when it has them all. Unfinished units are the job's
 * only large state. They are raw keyed state, so that they can lie where the kernel reads them.
 */
final class Worker extends AbstractStreamOperator<Chunk> implements OneInputStreamOperator<Chunk, Chunk> {
    private record Id(long unit, int band) {}

    private static final class Unfinished {
        final List<Chunk> chunks = new ArrayList<>();
        final Kernels.Memory memory;
        int missing;

        Unfinished(int bytes) {
            memory = Kernels.Memory.take(bytes);
            missing = bytes;
        }
    }

    private final Layout layout;
    private final Map<Id, Unfinished> units = new HashMap<>();

    Worker(Layout layout) {
        this.layout = layout;
    }

    @Override
    public void processElement(StreamRecord<Chunk> record) {
        Chunk chunk = record.getValue();
        if (keep(chunk).missing > 0) return;
        int bytes = layout.outputBytes(chunk.band());
        Kernels.Memory input = units.remove(new Id(chunk.unit(), chunk.band())).memory;
        Kernels.Memory result = Kernels.Memory.take(bytes);
        layout.run(chunk.unit(), chunk.band(), input, result);
        input.giveBack();
        output.collect(record.replace(new Chunk(chunk.key(), chunk.unit(), chunk.band(), 0, bytes, result.segment(), 0)));
        result.giveBack();
    }

    private Unfinished keep(Chunk chunk) {
        Id id = new Id(chunk.unit(), chunk.band());
        Unfinished unit = units.computeIfAbsent(id, any -> new Unfinished(layout.inputBytes(id.band)));
        var home = unit.memory.segment();
        chunk.bytes().copyTo(chunk.position(), home, chunk.offset(), chunk.length());
        unit.chunks.add(new Chunk(chunk.key(), id.unit, id.band, chunk.offset(), chunk.length(), home, chunk.offset()));
        unit.missing -= chunk.length();
        return unit;
    }

    @Override
    public void snapshotState(StateSnapshotContext context) throws Exception {
        super.snapshotState(context);
        KeyedStateCheckpointOutputStream stream = context.getRawKeyedOperatorStateOutput();
        var out = new DataOutputViewStreamWrapper(stream);
        var serializer = new Chunk.Serializer();
        var record = new DataOutputSerializer(layout.chunkBytes);
        for (int group : stream.getKeyGroupList()) {
            stream.startNewKeyGroup(group);
            for (Unfinished unit : units.values()) {
                int key = unit.chunks.get(0).key();
                if (KeyGroupRangeAssignment.assignToKeyGroup(key, layout.keyGroups()) != group) continue;
                for (Chunk chunk : unit.chunks) {
                    record.clear();
                    serializer.serialize(chunk, record);
                    out.writeBoolean(true);
                    out.write(record.getSharedBuffer(), 0, record.length());
                }
            }
            out.writeBoolean(false);
        }
    }

    @Override
    public void initializeState(StateInitializationContext context) throws Exception {
        super.initializeState(context);
        var serializer = new Chunk.Serializer();
        for (KeyGroupStatePartitionStreamProvider group : context.getRawKeyedStateInputs()) {
            var in = new DataInputViewStreamWrapper(group.getStream());
            while (in.readBoolean()) keep(serializer.deserialize(in));
        }
    }

    @Override
    protected boolean isUsingCustomRawKeyedState() {
        return true;
    }

    @Override
    public void close() throws Exception {
        units.values().forEach(unit -> unit.memory.giveBack());
        units.clear();
        super.close();
    }
}
