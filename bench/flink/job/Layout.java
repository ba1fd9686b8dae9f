import java.io.Serializable;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;

/** How the chain is cut at the job's one shuffle: what sources send, and what is done with it. */
abstract class Layout implements Serializable {
    static final int CHANNELS = 1024, BEAMS = 256, SPECTRA = 64, TAPS = 8;
    /** Samples from one unit to the next, and those that one needs, with the filter's history. */
    static final int FRAME = SPECTRA * CHANNELS, WINDOW = FRAME + (TAPS - 1) * CHANNELS;

    /** Of each source. */
    final int[] antennas;
    final int nodes, chunkBytes;
    /** A key for each key group, so that work falls where we aim it and not where a hash would. */
    private final int[] keys;

    Layout(int[] antennas, int nodes, int chunkBytes) {
        this.antennas = antennas;
        this.nodes = nodes;
        this.chunkBytes = chunkBytes;
        keys = new int[keyGroups()];
        for (int group = 0; group < keys.length; group++)
            while (KeyGroupRangeAssignment.assignToKeyGroup(keys[group], keys.length) != group) keys[group]++;
    }

    /** They divide evenly among all the nodes, and among all but one. */
    final int keyGroups() {
        return nodes * (nodes - 1);
    }

    /** One of the keys that `node` has while none is missing. */
    final int key(int node, long turn) {
        return keys[node * (nodes - 1) + (int) (turn % (nodes - 1))];
    }

    /** The bytes that the sources before this one have for each sample. */
    final int widthBefore(int source) {
        return 2 * Arrays.stream(antennas, 0, source).sum();
    }

    abstract void send(int source, long unit, Consumer<Chunk> out);

    abstract int inputBytes(int band);

    abstract int outputBytes(int band);

    abstract void run(long unit, int band, Kernels.Memory from, Kernels.Memory into);

    /** Units go to the nodes in turn, and each runs the whole chain. */
    static final class Dealt extends Layout {
        /** Neighbours share key groups when a node is missing, so their turns are kept far apart. */
        private int stride = nodes / 2;

        Dealt(int[] antennas, int nodes, int chunkBytes) {
            super(antennas, nodes, chunkBytes);
            while (BigInteger.valueOf(stride).gcd(BigInteger.valueOf(nodes)).intValue() > 1) stride--;
        }

        @Override
        void send(int source, long unit, Consumer<Chunk> out) {
            int key = key((int) (unit * stride % nodes), unit / nodes);
            int width = 2 * antennas[source], start = widthBefore(source) * WINDOW, step = chunkBytes / width;
            Kernels.Memory samples = Kernels.Memory.take(chunkBytes);
            for (int sample = 0; sample < WINDOW; sample += step) {
                int length = Math.min(step, WINDOW - sample) * width;
                Kernels.generate(source, unit * FRAME + sample, samples.buffer(), length);
                out.accept(new Chunk(key, unit, 0, start + sample * width, length, samples.segment(), 0));
            }
            samples.giveBack();
        }

        @Override int inputBytes(int band) { return widthBefore(antennas.length) * WINDOW; }
        @Override int outputBytes(int band) { return 4 * BEAMS * CHANNELS; }

        @Override
        void run(long unit, int band, Kernels.Memory from, Kernels.Memory into) {
            Kernels.whole(unit, from.buffer(), into.buffer());
        }
    }

    /** Each source channelizes its own antennas, and each node forms the beams of one band of channels. */
    static final class CornerTurn extends Layout {
        CornerTurn(int[] antennas, int nodes, int chunkBytes) {
            super(antennas, nodes, chunkBytes);
        }

        @Override
        void send(int source, long unit, Consumer<Chunk> out) {
            int width = 2 * antennas[source], position = 0;
            Kernels.Memory samples = Kernels.Memory.take(width * WINDOW), voltages = Kernels.Memory.take(width * FRAME);
            Kernels.generate(source, unit * FRAME, samples.buffer(), width * WINDOW);
            Kernels.front(source, unit, samples.buffer(), voltages.buffer());
            for (int band = 0; band < nodes; band++) {
                int start = widthBefore(source) * points(band), bytes = width * points(band);
                for (int done = 0; done < bytes; done += chunkBytes) {
                    int length = Math.min(chunkBytes, bytes - done);
                    out.accept(new Chunk(key(band, 0), unit, band, start + done, length, voltages.segment(), position));
                    position += length;
                }
            }
            samples.giveBack();
            voltages.giveBack();
        }

        @Override int inputBytes(int band) { return widthBefore(antennas.length) * points(band); }
        @Override int outputBytes(int band) { return 4 * BEAMS * channels(band); }

        @Override
        void run(long unit, int band, Kernels.Memory from, Kernels.Memory into) {
            Kernels.back(band, unit, from.buffer(), into.buffer());
        }

        private int channels(int band) {
            return CHANNELS * (band + 1) / nodes - CHANNELS * band / nodes;
        }

        private int points(int band) {
            return SPECTRA * channels(band);
        }
    }
}
