// Adds to the time of day as many seconds as the file $DISK_FLAGS.clock says, while it exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock != CLOCK_REALTIME) return result;
    char path[4096];
    long seconds = 0;
    snprintf(path, sizeof path, "%s.clock", getenv("DISK_FLAGS"));
    FILE *file = fopen(path, "r");
    if (file) (void)!fscanf(file, "%ld", &seconds), fclose(file);
    now->tv_sec += seconds;
    return result;
}
