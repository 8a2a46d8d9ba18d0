// Makes every read of a file of pages take READ_MS milliseconds. For LD_PRELOAD.
// A read that begins while the file that HUNG names exists adds a byte to that file, and never ends.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *out, size_t bytes, off64_t offset) {
    char link[64], path[4096];
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path);
    if (len > 6 && !memcmp(path + len - 6, "/pages", 6)) {
        int tally = getenv("HUNG") ? open(getenv("HUNG"), O_WRONLY | O_APPEND) : -1;
        if (tally >= 0) {
            write(tally, ".", 1);
            close(tally);
            for (;;) pause();
        }
        if (getenv("READ_MS")) usleep(1000 * atoi(getenv("READ_MS")));
    }
    return syscall(SYS_pread64, fd, out, bytes, offset);
}
