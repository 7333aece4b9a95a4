"""Argument: DELAY_MS. Packets to 10.9.0.2 arrive at 10.9.0.1 after the delay, and vice versa. It replaces netem, which some kernels lack."""
import collections, fcntl, os, select, struct, subprocess, sys, time
TUNSETIFF, IFF_TUN_NO_PI = 0x400454ca, 0x1001
descriptor, packets, delay_s = os.open('/dev/net/tun', os.O_RDWR), collections.deque(), int(sys.argv[1]) / 1000
fcntl.ioctl(descriptor, TUNSETIFF, struct.pack('16sH', b'delayed', IFF_TUN_NO_PI))
subprocess.run('ip address add 10.9.0.1/24 dev delayed && ip link set delayed txqueuelen 10000 up', shell=True, check=True)
print('ready', flush=True)
while True:
    if select.select([descriptor], [], [], max(0, packets[0][0] - time.monotonic()) if packets else None)[0]:
        packet = os.read(descriptor, 2000)
        if packet[0] >> 4 == 4:
            packets.append((time.monotonic() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
    while packets and packets[0][0] <= time.monotonic():
        os.write(descriptor, packets.popleft()[1])
