// An LD_PRELOAD library. While the file $HUNG_DISK_FLAG exists, fsync and fdatasync do not return.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { POLL_INTERVAL_US = 10000 };

static int sync_after_hang(long system_call, int descriptor) {
    while (access(getenv("HUNG_DISK_FLAG"), F_OK) == 0) {
        usleep(POLL_INTERVAL_US);
    }
    return (int) syscall(system_call, descriptor);
}

int fsync(int descriptor) {
    return sync_after_hang(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return sync_after_hang(SYS_fdatasync, descriptor);
}
