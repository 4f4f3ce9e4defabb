// wan DEVICE DELAY_MS LOSS_PERCENT: makes a network device that gives back each packet so much later, or loses it.
// Not every kernel has netem. It ends with its standard input, and is started by `wan`, beside this file.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { LONGEST = 1 << 16, BURST = 64 };

struct packet {
    struct packet *next;
    long due_ns, length;
    char bytes[];
};

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

int main(int count, char **words) {
    if (count != 4) return 2;
    long delay_ns = atof(words[2]) * 1e6;
    double loss = atof(words[3]) / 100;
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, words[1], IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) return perror("/dev/net/tun"), 1;
    puts("ready");
    fflush(stdout);

    static char incoming[LONGEST];
    struct packet *first = NULL, *last = NULL;
    for (;;) {
        long wait_ns = first ? first->due_ns - now_ns() : 0;
        if (wait_ns < 0) wait_ns = 0;
        struct pollfd files[] = {{device, POLLIN}, {STDIN_FILENO, POLLIN}};
        ppoll(files, 2, first ? &(struct timespec){wait_ns / 1000000000, wait_ns % 1000000000} : NULL, NULL);
        if (files[1].revents) return 0;
        long length;
        for (int taken = 0; taken < BURST && (length = read(device, incoming, LONGEST)) > 0; taken++) {
            if (drand48() < loss) continue;
            struct packet *held = malloc(sizeof *held + length);
            *held = (struct packet){NULL, now_ns() + delay_ns, length};
            memcpy(held->bytes, incoming, length);
            *(first ? &last->next : &first) = held;
            last = held;
        }
        for (int given = 0; given < BURST && first && first->due_ns <= now_ns(); given++) {
            struct packet *due = first;
            if (write(device, due->bytes, due->length) < 0) perror("wan");
            first = due->next;
            free(due);
        }
    }
}
