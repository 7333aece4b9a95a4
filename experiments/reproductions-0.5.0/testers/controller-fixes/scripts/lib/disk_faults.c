/* LD_PRELOAD library. DISK_CONTROL_FILE holds a 64-bit integer: the delay before each sync in microseconds. A negative value blocks syncs until it changes. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int64_t no_delay, *delay_micros = &no_delay;

__attribute__((constructor)) static void map_control_file(void) {
    int descriptor = getenv("DISK_CONTROL_FILE") ? open(getenv("DISK_CONTROL_FILE"), O_RDONLY) : -1;
    if (descriptor < 0) return;
    delay_micros = mmap(NULL, sizeof no_delay, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

int fdatasync(int descriptor) {
    int64_t delay;
    while ((delay = *delay_micros) < 0) usleep(2000);
    if (delay) usleep(delay);
    return syscall(SYS_fdatasync, descriptor);
}
