package io.epochlog.wire;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** One connection to a broker, without retries or version negotiation. Confined to one thread. */
public class BlockingConnection implements Closeable {
    private final Socket socket;
    private final DataInputStream input;
    private final String clientId;
    private int correlationId;

    /** {@code timeout} applies to the connection setup and to each read. */
    public BlockingConnection(String host, int port, String clientId, Duration timeout) throws IOException {
        this(new Socket(), host, port, clientId, timeout);
    }

    /** Connects {@code socket}, which can be a TLS socket. */
    public BlockingConnection(Socket socket, String host, int port, String clientId, Duration timeout)
            throws IOException {
        this.socket = socket;
        this.clientId = clientId;
        try {
            socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
            socket.setSoTimeout((int) timeout.toMillis());
            input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Returns the size prefix and {@code payload}. */
    public static byte[] encodeFrame(ByteBuffer payload) {
        return ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                .putInt(payload.remaining())
                .put(payload)
                .array();
    }

    public void writeBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public void writeFrame(ByteBuffer payload) throws IOException {
        writeBytes(encodeFrame(payload));
    }

    /** Returns the next payload. */
    public ByteBuffer readFrame() throws IOException {
        int sizeBytes = input.readInt();
        byte[] payload = input.readNBytes(sizeBytes);
        if (payload.length < sizeBytes) {
            throw new EOFException("the connection closed after " + payload.length + " of " + sizeBytes + " bytes");
        }
        return ByteBuffer.wrap(payload);
    }

    /** Blocks until the broker sends a byte or closes the connection. */
    public boolean isClosedByBroker() throws IOException {
        try {
            return input.read() < 0;
        } catch (SocketException e) {
            // A close with unread input resets the connection.
            return true;
        }
    }

    public <R extends AbstractResponse> R sendRequest(AbstractRequest request, Class<R> responseType)
            throws IOException {
        EncodedRequest encoded =
                EncodedRequest.encodeRequest(request.data(), request.version(), clientId, correlationId++);
        writeFrame(encoded.payload());
        return responseType.cast(
                AbstractResponse.parseResponse(readFrame(), encoded.decoder().header()));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
