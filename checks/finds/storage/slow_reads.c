// Makes each read take a millisecond more, as on a network disk. Nothing fails.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    usleep(1000);
    return real(fd, buffer, count, offset);
}
