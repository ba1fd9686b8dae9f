import java.io.IOException;
import org.apache.flink.api.common.serialization.SerializerConfig;
import org.apache.flink.api.common.typeutils.SimpleTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.core.memory.MemorySegmentFactory;
import org.apache.flink.core.memory.MemorySegmentWritable;

/**
 * The job's one record: `length` bytes that belong at `offset` of one band of a unit. It only borrows them,
 * from `position` of `bytes`, so whoever is handed a chunk must be done with it on returning.
 */
public record Chunk(int key, long unit, int band, int offset, int length, MemorySegment bytes, int position) {
    static final class Type extends GenericTypeInfo<Chunk> {
        Type() {
            super(Chunk.class);
        }

        @Override
        public TypeSerializer<Chunk> createSerializer(SerializerConfig config) {
            return new Serializer();
        }
    }

    /** Copies the bytes once in each direction, and reads them all into one array that stays in the cache. */
    public static final class Serializer extends TypeSerializerSingleton<Chunk> {
        private transient MemorySegment landing;

        @Override
        public void serialize(Chunk chunk, DataOutputView out) throws IOException {
            out.writeInt(chunk.key);
            out.writeLong(chunk.unit);
            out.writeInt(chunk.band);
            out.writeInt(chunk.offset);
            out.writeInt(chunk.length);
            ((MemorySegmentWritable) out).write(chunk.bytes, chunk.position, chunk.length);
        }

        @Override
        public Chunk deserialize(DataInputView in) throws IOException {
            int key = in.readInt();
            long unit = in.readLong();
            int band = in.readInt(), offset = in.readInt(), length = in.readInt();
            if (landing == null || landing.size() < length) landing = MemorySegmentFactory.wrap(new byte[length]);
            in.readFully(landing.getArray(), 0, length);
            return new Chunk(key, unit, band, offset, length, landing, 0);
        }

        @Override
        public Chunk copy(Chunk chunk) {
            byte[] bytes = new byte[chunk.length];
            chunk.bytes.get(chunk.position, bytes);
            MemorySegment own = MemorySegmentFactory.wrap(bytes);
            return new Chunk(chunk.key, chunk.unit, chunk.band, chunk.offset, chunk.length, own, 0);
        }

        @Override public Chunk deserialize(Chunk reuse, DataInputView in) throws IOException { return deserialize(in); }
        @Override public Chunk copy(Chunk chunk, Chunk reuse) { return copy(chunk); }
        @Override public void copy(DataInputView in, DataOutputView out) throws IOException { serialize(deserialize(in), out); }
        @Override public Serializer duplicate() { return new Serializer(); }
        @Override public boolean isImmutableType() { return false; }
        @Override public Chunk createInstance() { return null; }
        @Override public int getLength() { return -1; }
        @Override public TypeSerializerSnapshot<Chunk> snapshotConfiguration() { return new Snapshot(); }
    }

    public static final class Snapshot extends SimpleTypeSerializerSnapshot<Chunk> {
        public Snapshot() {
            super(Serializer::new);
        }
    }
}
