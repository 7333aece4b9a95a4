/* LD_PRELOAD library that passes a process's writes and syncs through a modelled device, one at a time in order of arrival.
 * DISK_BYTES_PER_SECOND is its bandwidth. For 2.5 s of every 7, each operation also takes DISK_EPISODE_OPERATION_MICROS.
 * It hangs while the file DISK_HANG_DIRECTORY/hang-PID exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { EPISODE_MICROS = 2500000, PERIOD_MICROS = 7000000 };

static atomic_long busy_until_micros;

static long read_setting(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

static void await_hang_end(void) {
    char path[4096];
    if (!getenv("DISK_HANG_DIRECTORY")) return;
    snprintf(path, sizeof path, "%s/hang-%d", getenv("DISK_HANG_DIRECTORY"), getpid());
    while (access(path, F_OK) == 0) usleep(10000);
}

static void await_device(long operation_count, long size_bytes) {
    await_hang_end();
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long now_micros = now.tv_sec * 1000000 + now.tv_nsec / 1000;
    long bytes_per_second = read_setting("DISK_BYTES_PER_SECOND");
    long duration_micros = bytes_per_second ? size_bytes * 1000000 / bytes_per_second : 0;
    if ((now_micros + getpid() * 2654435761L) % PERIOD_MICROS < EPISODE_MICROS)
        duration_micros += operation_count * read_setting("DISK_EPISODE_OPERATION_MICROS");
    long previous_micros = busy_until_micros, end_micros;
    do end_micros = (previous_micros > now_micros ? previous_micros : now_micros) + duration_micros;
    while (!atomic_compare_exchange_weak(&busy_until_micros, &previous_micros, end_micros));
    if (end_micros > now_micros) usleep(end_micros - now_micros);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t position) {
    await_device(1, size);
    return syscall(SYS_pwrite64, descriptor, buffer, size, position);
}

int fdatasync(int descriptor) {
    await_device(1, 0);
    return syscall(SYS_fdatasync, descriptor);
}

static long call_delayed(long number, long first, long second, long third, long fourth, long fifth) {
    if (number == SYS_io_submit) {
        long size_bytes = 0;
        for (long index = 0; index < second; index++) size_bytes += ((struct iocb **)third)[index]->aio_nbytes;
        await_device(second, size_bytes);
    }
    return syscall(number, first, second, third, fourth, fifth);
}

/* The JDK calls the two functions above directly. A node's own calls use dlsym, which ordinary interposition does not affect. */
void *dlsym(void *handle, const char *name) {
    if (!strcmp(name, "pwrite")) return pwrite64;
    if (!strcmp(name, "fdatasync")) return fdatasync;
    if (!strcmp(name, "syscall")) return call_delayed;
    return ((void *(*)(void *, const char *))dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34"))(handle, name);
}
