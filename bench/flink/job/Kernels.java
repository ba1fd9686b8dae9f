import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.core.memory.MemorySegmentFactory;

/** Our generator and kernels, and recycled memory for them. All of it outlives restarts of the job. */
final class Kernels {
    static {
        System.loadLibrary("retune_flink_kernels");
        open(System.getProperty("scenario"), Long.getLong("seed"));
    }

    private static final Map<Integer, Queue<Memory>> SPARE = new ConcurrentHashMap<>();

    /** The same bytes, as the kernels take them and as Flink does. */
    record Memory(ByteBuffer buffer, MemorySegment segment) {
        static Memory take(int length) {
            Memory spare = spare(length).poll();
            if (spare != null) return spare;
            ByteBuffer buffer = allocate(length);
            return new Memory(buffer, MemorySegmentFactory.wrapOffHeapMemory(buffer));
        }

        void giveBack() {
            spare(segment.size()).add(this);
        }

        private static Queue<Memory> spare(int length) {
            return SPARE.computeIfAbsent(length, any -> new ConcurrentLinkedQueue<>());
        }
    }

    private static native void open(String scenario, long seed);

    private static native ByteBuffer allocate(int length);

    static native void generate(int source, long first, ByteBuffer into, int length);

    static native void whole(long unit, ByteBuffer from, ByteBuffer into);

    static native void front(int source, long unit, ByteBuffer from, ByteBuffer into);

    static native void back(int band, long unit, ByteBuffer from, ByteBuffer into);
}
