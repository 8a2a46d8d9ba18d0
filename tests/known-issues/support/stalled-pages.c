// Makes every sync of a file of pages wait while the file that STALLED names exists. For LD_PRELOAD.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[64], path[4096];
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path);
    while (len > 6 && !memcmp(path + len - 6, "/pages", 6) && !access(getenv("STALLED"), F_OK)) usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
