import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.lang.management.ManagementFactory;

/**
 * Thread CPU time of Netty's TLS providers, both ends together and without sockets. After `cluster start --secure`:
 *
 * <pre>java -cp 'lib/*' experiments/tls/TlsBenchmark.java epochlog-data/security</pre>
 */
public final class TlsBenchmark {
    public static void main(String[] arguments) throws Exception {
        File certificate = new File(arguments[0], "broker.pem");
        for (int round = 0; round < 4; round++) {
            for (SslProvider provider : new SslProvider[] {SslProvider.JDK, SslProvider.OPENSSL}) {
                SslContext server = SslContextBuilder.forServer(certificate, certificate).sslProvider(provider).build();
                SslContext client = SslContextBuilder.forClient()
                        .trustManager(new File(arguments[0], "ca.pem"))
                        .endpointIdentificationAlgorithm(null)
                        .sslProvider(provider)
                        .build();
                System.out.printf("round=%d %-7s handshake %.0f us", round, provider, measureUs(200, () -> connect(client, server)));
                EmbeddedChannel[] channels = connect(client, server);
                for (int sizeBytes : new int[] {1024, 16384}) {
                    System.out.printf(", %d B %.1f us", sizeBytes, measureUs(50_000, () -> {
                        channels[0].writeOutbound(PooledByteBufAllocator.DEFAULT.directBuffer(sizeBytes).writerIndex(sizeBytes));
                        transferBytes(channels[0], channels[1]);
                        channels[1].releaseInbound();
                    }));
                }
                System.out.println();
            }
        }
    }

    private static EmbeddedChannel[] connect(SslContext client, SslContext server) {
        SslHandler handler = server.newHandler(PooledByteBufAllocator.DEFAULT);
        EmbeddedChannel[] channels = {
            new EmbeddedChannel(client.newHandler(PooledByteBufAllocator.DEFAULT)), new EmbeddedChannel(handler)
        };
        while (!handler.handshakeFuture().isDone()) {
            transferBytes(channels[0], channels[1]);
            transferBytes(channels[1], channels[0]);
        }
        return channels;
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
        for (ByteBuf bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }

    private static double measureUs(int count, Runnable task) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int index = 0; index < count; index++) {
            task.run();
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / count;
    }
}
