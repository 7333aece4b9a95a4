"""A TCP proxy between brokers and the controller."""
import asyncio, threading, time

PROXY_PORT = 24000


async def run_proxy(target_port, delay_seconds):
    """Delays the bytes towards `target_port` by delay_seconds[0], in order."""
    async def copy_stream(reader, writer, is_delayed):
        queue = asyncio.Queue()

        async def write_chunks():
            while True:
                due_seconds, chunk = await queue.get()
                await asyncio.sleep(max(0, due_seconds - time.monotonic()))
                if not chunk:
                    return writer.close()
                writer.write(chunk)
        task, chunk = asyncio.create_task(write_chunks()), True
        while chunk:
            try:
                chunk = await reader.read(65536)
            except OSError:
                chunk = b""
            queue.put_nowait((time.monotonic() + (delay_seconds[0] if is_delayed else 0), chunk))
        await task

    async def handle_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
        except OSError:
            return writer.close()
        await asyncio.gather(copy_stream(reader, target_writer, True), copy_stream(target_reader, writer, False))
    await (await asyncio.start_server(handle_connection, "127.0.0.1", PROXY_PORT)).serve_forever()


def start_proxy(cluster, brokers):
    """Call before the nodes start. Returns a list whose only element is the delay in seconds."""
    delay_seconds = [0]
    threading.Thread(target=lambda: asyncio.run(run_proxy(cluster.controllers[0].peer_port, delay_seconds)), daemon=True).start()
    for broker in brokers:
        broker.settings["controllers"] = f"1000@127.0.0.1:{PROXY_PORT}"
    return delay_seconds
