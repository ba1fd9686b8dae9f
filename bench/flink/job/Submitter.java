import java.time.Duration;
import java.util.*;
import java.util.function.ToIntFunction;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Submits a job for each line of `key=value` settings that it reads, and prints its id. It stays running, so
 * that resuming from a savepoint does not wait for a JVM to start.
 */
public final class Submitter {
    public static void main(String[] arguments) throws Exception {
        for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
            Map<String, String> settings = new HashMap<>();
            for (String pair : lines.nextLine().split("\t")) settings.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
            System.out.println(job(settings).executeAsync("kestrel").getJobID());
        }
    }

    private static StreamExecutionEnvironment job(Map<String, String> settings) {
        ToIntFunction<String> number = key -> Integer.parseInt(settings.get("job." + key));
        int[] antennas = Arrays.stream(settings.get("job.antennas").split(",")).mapToInt(Integer::parseInt).toArray();
        int nodes = number.applyAsInt("nodes"), chunkBytes = number.applyAsInt("chunk-bytes");
        Layout layout = settings.get("job.layout").equals("dealt")
                ? new Layout.Dealt(antennas, nodes, chunkBytes)
                : new Layout.CornerTurn(antennas, nodes, chunkBytes);
        var source = new Antennas(layout, Long.parseLong(settings.get("job.start")), Double.parseDouble(settings.get("job.period")));

        // Otherwise narrow sources race ahead of wide ones, and unfinished units pile up without limit.
        WatermarkStrategy<Chunk> inStep = WatermarkStrategy.<Chunk>noWatermarks().withWatermarkAlignment(
                "antennas", Duration.ofMillis(number.applyAsInt("drift-units")), Duration.ofMillis(number.applyAsInt("drift-update-ms")));

        var environment = new StreamExecutionEnvironment(Configuration.fromMap(settings)).setMaxParallelism(layout.keyGroups());
        environment.fromSource(source, inStep, "antennas", new Chunk.Type()).uid("antennas")
                .keyBy(Chunk::key, Types.INT)
                .transform("worker", new Chunk.Type(), new Worker(layout)).uid("worker")
                .sinkTo(new Beams(number.applyAsInt("consumer-port"))).uid("beams");
        return environment;
    }
}
