// Preloaded into a node, this gives it a slow disk that can forget. Before each write to a data file, the bytes that it
// replaces go into an undo file beside it, and a sync retires them. After a kill, rig.py puts back what is left.
//
// An undo file is a Head, then entries of: offset, length, the old bytes. Truncation counts as durable at once.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

typedef struct { uint64_t synced, end; } Head;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void put(int fd, const void *bytes, size_t length, off_t at) {
    if (syscall(SYS_pwrite64, fd, bytes, length, at) != (long)length) abort();
}

static void name(int fd, char path[4096]) {
    char link[32];
    sprintf(link, "/proc/self/fd/%d", fd);
    memset(path, 0, 4096);
    if (readlink(link, path, 4080) < 0) abort();
}

static int open_undo(int fd) {
    char path[4096];
    name(fd, path);
    if (!strstr(path, "/data-")) return -1;
    return open(strcat(path, ".undo"), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
}

static Head head_of(int undo) {
    Head head;
    return pread(undo, &head, sizeof head, 0) == sizeof head ? head : (Head){sizeof head, sizeof head};
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    int undo = open_undo(fd);
    if (undo < 0) return syscall(SYS_pwrite64, fd, bytes, length, at);
    uint64_t *entry = calloc(1, 16 + length);
    entry[0] = at, entry[1] = length;
    pthread_mutex_lock(&lock);
    // The node's descriptor may be direct, or only for writing, so the old bytes are read through another.
    char path[4096];
    name(fd, path);
    int reader = open(path, O_RDONLY | O_CLOEXEC);
    if (pread(reader, entry + 2, length, at) < 0) abort();
    close(reader);
    Head head = head_of(undo);
    put(undo, entry, 16 + length, head.end);
    head.end += 16 + length;
    put(undo, &head, sizeof head, 0);
    put(fd, bytes, length, at);
    pthread_mutex_unlock(&lock);
    free(entry), close(undo);
    return length;
}

int fdatasync(int fd) {
    int undo = open_undo(fd);
    if (undo < 0) return 0;
    pthread_mutex_lock(&lock);
    uint64_t covered = head_of(undo).end;
    pthread_mutex_unlock(&lock);

    // Mostly a few milliseconds, and now and then long enough for the other two disks to get far ahead.
    unsigned dice[3];
    if (getrandom(dice, sizeof dice, 0) < 0) abort();
    usleep(dice[0] % (dice[1] % 150 ? 8000 : 700000));

    // The disk hangs for as long as the file that DISK_HANGS names exists.
    while (getenv("DISK_HANGS") && !access(getenv("DISK_HANGS"), F_OK)) usleep(10000);

    pthread_mutex_lock(&lock);
    Head head = head_of(undo);
    // A lying disk, which the judge must notice, lets most syncs of the log pass.
    char path[4096];
    name(fd, path);
    int lies = getenv("DISK_LIES") && !strcmp(strrchr(path, '/'), "/log") && dice[2] % 20;
    if (!lies && covered > head.synced) head.synced = covered;
    put(undo, &head, sizeof head, 0);
    pthread_mutex_unlock(&lock);
    return close(undo);
}

int fsync(int fd) { return fdatasync(fd); }
