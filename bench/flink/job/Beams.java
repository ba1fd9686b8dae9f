import java.io.IOException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.*;
import org.apache.flink.api.connector.sink2.*;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * A two-phase sink to `consumer.py`. It sends each output at once and commits it when a checkpoint has covered
 * it, so that one run gives the times of both.
 */
record Beams(int port) implements Sink<Chunk>, SupportsCommitter<Beams.Sent> {
    /** `writer` tells an output from its replay. */
    record Sent(long writer, long unit, int band) implements Serializable {
        /** With no bytes to follow, it is a commit. */
        ByteBuffer header(int length) {
            return ByteBuffer.allocate(24).putLong(writer).putLong(unit).putInt(band).putInt(length).flip();
        }
    }

    @Override
    public SinkWriter<Chunk> createWriter(WriterInitContext context) throws IOException {
        SocketChannel socket = connect();
        return new CommittingSinkWriter<Chunk, Sent>() {
            private final long writer = new Random().nextLong();
            private List<Sent> pending = new ArrayList<>();

            @Override
            public void write(Chunk chunk, Context context) throws IOException {
                Sent sent = new Sent(writer, chunk.unit(), chunk.band());
                socket.write(sent.header(chunk.length()));
                socket.write(chunk.bytes().wrap(0, chunk.length()));
                pending.add(sent);
            }

            @Override
            public Collection<Sent> prepareCommit() {
                List<Sent> prepared = pending;
                pending = new ArrayList<>();
                return prepared;
            }

            @Override public void flush(boolean end) {}
            @Override public void close() throws IOException { socket.close(); }
        };
    }

    @Override
    public Committer<Sent> createCommitter(CommitterInitContext context) throws IOException {
        SocketChannel socket = connect();
        return new Committer<>() {
            @Override
            public void commit(Collection<CommitRequest<Sent>> requests) throws IOException {
                for (CommitRequest<Sent> request : requests) socket.write(request.getCommittable().header(0));
            }

            @Override public void close() throws IOException { socket.close(); }
        };
    }

    @Override
    public SimpleVersionedSerializer<Sent> getCommittableSerializer() {
        return new Plain<>();
    }

    private SocketChannel connect() throws IOException {
        return SocketChannel.open(new InetSocketAddress("127.0.0.1", port)).setOption(StandardSocketOptions.TCP_NODELAY, true);
    }
}
