/* An LD_PRELOAD library that steps one process's wall clock and fails its fsync calls.
 * POLARIS_FAULT_CONTROL names a file with one `struct control`, which the audit changes at any time. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

struct control {
    int64_t clock_offset_s;
    int64_t sync_failure_percent;
};

static const volatile struct control *control;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

/* Another library's constructor can read the clock before this one has run. */
__attribute__((constructor)) static void map_control_file(void) {
    if (control) return;
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("POLARIS_FAULT_CONTROL");
    int descriptor = path ? open(path, O_RDONLY) : -1;
    control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
    if (control == MAP_FAILED) abort();
    close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *result) {
    map_control_file();
    int status = real_clock_gettime(clock, result);
    if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        result->tv_sec += control->clock_offset_s;
    return status;
}

int gettimeofday(struct timeval *result, void *timezone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(result, &now);
    return 0;
}

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) *result = now.tv_sec;
    return now.tv_sec;
}

static int run_sync(long syscall_number, int descriptor) {
    if (random() % 100 >= control->sync_failure_percent) return syscall(syscall_number, descriptor);
    errno = EIO;
    return -1;
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
