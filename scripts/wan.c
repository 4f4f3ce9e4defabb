// wan DEVICE DELAY_MS LOSS_PERCENT: makes a network device that gives back each packet so much later, or loses it.
// Not every kernel has netem. It ends with its standard input, and is started by `wan`, beside this file.
//
// The kernel keeps each connection to one of the device's queues, and each queue has a thread. Packets keep their
// unfinished checksums, as on loopback, so nothing reads their bytes but the copy out and the copy back.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { LONGEST = (1 << 16) + 64, BLOCK = 1 << 20, BURST = 16, MOST_QUEUES = 12 };
// A busy queue is looked at this often, so that no packet has to wake its thread.
enum { NAP_NS = 100000 };
// A wire does not wait for a processor.
enum { NICENESS = -15 };

struct packet {
    long due_ns, length;
    char bytes[];
};

// Packets lie end to end in a list of these. Those from `given` to `taken` are on their way.
struct block {
    struct block *next;
    long given, taken;
    char bytes[BLOCK];
};

struct line {
    int device;
    struct block *first, *last, *spare;
    unsigned short dice[3];
};

static long delay_ns;
static double loss;

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static long room_for(long length) { return sizeof(struct packet) + (length + 15) / 16 * 16; }

static struct block *fresh_block(struct line *line) {
    struct block *block = line->spare ? line->spare : calloc(1, sizeof *block);
    if (!block) perror("wan"), exit(1);
    line->spare = block->next;
    block->next = NULL;
    block->given = block->taken = 0;
    return block;
}

// Takes a packet from the device, if it has one.
static int take(struct line *line) {
    if (line->last->taken + room_for(LONGEST) > BLOCK) line->last = line->last->next = fresh_block(line);
    struct packet *packet = (struct packet *)(line->last->bytes + line->last->taken);
    if ((packet->length = read(line->device, packet->bytes, LONGEST)) <= 0) return 0;
    packet->due_ns = now_ns() + delay_ns;
    if (erand48(line->dice) >= loss) line->last->taken += room_for(packet->length);
    return 1;
}

static struct packet *oldest(struct line *line) {
    while (line->first->given == line->first->taken) {
        struct block *empty = line->first;
        if (!empty->next) return NULL;
        line->first = empty->next;
        empty->next = line->spare;
        line->spare = empty;
    }
    return (struct packet *)(line->first->bytes + line->first->given);
}

// Gives the oldest packet back, if it is due.
static int give(struct line *line) {
    struct packet *packet = oldest(line);
    if (!packet || packet->due_ns > now_ns()) return 0;
    if (write(line->device, packet->bytes, packet->length) < 0) perror("wan");
    line->first->given += room_for(packet->length);
    return 1;
}

static void *carry(void *own) {
    struct line *line = own;
    line->first = line->last = fresh_block(line);
    for (int was_busy = 0;;) {
        // A packet's delay counts from when it is taken, so taking comes first.
        int taken = 0, given = 0;
        while (taken < 16 * BURST && take(line)) taken++;
        while (given < BURST && give(line)) given++;
        was_busy |= taken + given > 1;
        if (taken == 16 * BURST || given == BURST) continue;
        struct packet *next = oldest(line);
        long wait_ns = was_busy ? NAP_NS : next ? next->due_ns - now_ns() : 1000000000;
        struct timespec wait = {wait_ns / 1000000000, wait_ns % 1000000000};
        if (wait_ns > 0) ppoll(&(struct pollfd){line->device, POLLIN, 0}, !was_busy, &wait, NULL);
        was_busy = 0;
    }
    return NULL;
}

int main(int count, char **words) {
    if (count != 4) return 2;
    delay_ns = atof(words[2]) * 1e6;
    loss = atof(words[3]) / 100;
    prctl(PR_SET_TIMERSLACK, 1000);
    setpriority(PRIO_PROCESS, 0, NICENESS);
    cpu_set_t cores;
    sched_getaffinity(0, sizeof cores, &cores);
    static struct line lines[MOST_QUEUES];
    for (int nth = 0; nth < MOST_QUEUES && nth < CPU_COUNT(&cores); nth++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR};
        strncpy(request.ifr_name, words[1], IFNAMSIZ - 1);
        int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        // Segments travel joined unless some are to be lost, which must befall them one by one.
        unsigned offloads = TUN_F_CSUM | (loss > 0 ? 0 : TUN_F_TSO4);
        if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0 || ioctl(device, TUNSETOFFLOAD, offloads) < 0)
            return perror("/dev/net/tun"), 1;
        lines[nth] = (struct line){.device = device, .dice = {0x330e, nth, nth}};
        if (pthread_create(&(pthread_t){0}, NULL, carry, &lines[nth])) return fputs("wan: no thread\n", stderr), 1;
    }
    puts("ready");
    fflush(stdout);
    while (getchar() != EOF) {}
}
