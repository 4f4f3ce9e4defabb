/* Preloaded into a daemon, this stands for a disk with one queue. Each sync takes QUILLMARK_SYNC_US, after every sync
 * that was asked for before it. Nothing is really synced, so the machine's own disk adds no time. */
#include <pthread.h>
#include <stdlib.h>
#include <time.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long long idle_from_ns;

static int queue_and_wait(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long long now_ns = time.tv_sec * 1000000000LL + time.tv_nsec;
    pthread_mutex_lock(&lock);
    if (idle_from_ns < now_ns) idle_from_ns = now_ns;
    idle_from_ns += 1000 * atoll(getenv("QUILLMARK_SYNC_US"));
    time.tv_sec = idle_from_ns / 1000000000LL;
    time.tv_nsec = idle_from_ns % 1000000000LL;
    pthread_mutex_unlock(&lock);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) != 0) {}
    return 0;
}

int fsync(int file) { return queue_and_wait(); }
int fdatasync(int file) { return queue_and_wait(); }
