/* LD_PRELOAD library for a broker. DISK_CONTROL_FILE holds a 64-bit integer: the delay before each write or sync, in microseconds. */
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

static void delay_operation(void) {
    if (*delay_micros) usleep(*delay_micros);
}

int fdatasync(int descriptor) {
    delay_operation();
    return syscall(SYS_fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t position) {
    delay_operation();
    return syscall(SYS_pwrite64, descriptor, buffer, size, position);
}

/* The second 64-bit integer is the wall clock's offset in seconds. */
#include <dlfcn.h>
#include <sys/time.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *result) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int status = read_clock(clock, result);
    if (!status && delay_micros != &no_delay && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) result->tv_sec += delay_micros[1];
    return status;
}
