// A slow network between namespaces: wire PREFIX LEAST_MS MOST_MS OUT/IN...
//
// Machine i is the namespace PREFIXi, with the address 10.88.0.(i+1). It has one queue out and one in, whose rates
// in MB/s are the i-th OUT/IN. A packet's delay is drawn when its pair of machines has none under way, so packets
// keep their order. None is lost. SIGUSR1 prints the packets and the bytes so far.
// SIGUSR2 cuts the first machine's link to a fifth.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <math.h>
#include <net/if.h>
#include <sched.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST_MACHINES = 250, MOST_PACKETS = 1 << 20, LONGEST_PACKET = 1 << 16 };

typedef struct { double rate, free_at; } Queue;
typedef struct { double delay, last_at; } Path;
typedef struct { int device; Queue out, in; Path paths[MOST_MACHINES]; } Machine;
typedef struct { double at; long number; Machine *to; bool has_queued; int length; unsigned char *bytes; } Packet;

static Machine machines[MOST_MACHINES];
static Packet heap[MOST_PACKETS];
static int under_way;
static volatile sig_atomic_t is_asked, is_cut;

static bool is_before(const Packet *a, const Packet *b) {
  return a->at < b->at || (a->at == b->at && a->number < b->number);
}

static void push(Packet packet) {
  if (under_way == MOST_PACKETS) errx(1, "too many packets are under way");
  int at = under_way++;
  for (; at && is_before(&packet, &heap[(at - 1) / 2]); at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
  heap[at] = packet;
}

static Packet pop(void) {
  Packet first = heap[0], last = heap[--under_way];
  int at = 0;
  for (int child; (child = 2 * at + 1) < under_way; at = child) {
    child += child + 1 < under_way && is_before(&heap[child + 1], &heap[child]);
    if (!is_before(&heap[child], &last)) break;
    heap[at] = heap[child];
  }
  heap[at] = last;
  return first;
}

// When a packet that joins the queue at that time has passed it.
static double pass(Queue *queue, double at, int length) {
  return queue->free_at = fmax(queue->free_at, at) + length / queue->rate;
}

static int open_device(const char *prefix, int index) {
  char path[256];
  snprintf(path, sizeof path, "/run/netns/%s%d", prefix, index);
  if (setns(open(path, O_RDONLY), CLONE_NEWNET)) err(1, "%s", path);
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(device, TUNSETIFF, &(struct ifreq){.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI})) err(1, "tun");
  return device;
}

static void ask(int number) { is_asked = number; }
static void cut(int number) { is_cut = number; }

int main(int argc, char **argv) {
  int count = argc - 4, poll = epoll_create1(0);
  if (count < 2 || count > MOST_MACHINES) errx(2, "usage: wire PREFIX LEAST_MS MOST_MS OUT/IN...");
  double least = atof(argv[2]) / 1e3, most = atof(argv[3]) / 1e3;
  for (int index = 0; index < count; index++) {
    Machine *machine = &machines[index];
    if (sscanf(argv[4 + index], "%lf/%lf", &machine->out.rate, &machine->in.rate) != 2) errx(2, "bad rates");
    machine->out.rate *= 1e6, machine->in.rate *= 1e6, machine->device = open_device(argv[1], index);
    epoll_ctl(poll, EPOLL_CTL_ADD, machine->device, &(struct epoll_event){EPOLLIN, {.ptr = machine}});
  }
  signal(SIGUSR1, ask), signal(SIGUSR2, cut);
  puts("ready"), fflush(stdout);

  for (long packets = 0, carried = 0;;) {
    struct epoll_event events[MOST_MACHINES];
    int ready = epoll_wait(poll, events, MOST_MACHINES, under_way ? 1 : 50);
    struct timespec clock;
    clock_gettime(CLOCK_MONOTONIC, &clock);
    double now = clock.tv_sec + clock.tv_nsec / 1e9;
    for (int event = 0; event < ready; event++) {
      Machine *from = events[event].data.ptr;
      static unsigned char bytes[LONGEST_PACKET];
      for (int length; (length = read(from->device, bytes, sizeof bytes)) > 0;) {
        int to = bytes[19] - 1;
        if (bytes[0] != 0x45 || bytes[17] != 88 || to < 0 || to >= count) continue;
        Path *path = &from->paths[to];
        if (path->last_at < now) path->delay = least + drand48() * (most - least);
        path->last_at = pass(&from->out, now, length) + path->delay;
        push((Packet){path->last_at, packets++, &machines[to], false, length, memcpy(malloc(length), bytes, length)});
        carried += length;
      }
    }
    while (under_way && heap[0].at <= now) {
      Packet packet = pop();
      if (packet.has_queued) {
        if (write(packet.to->device, packet.bytes, packet.length) < 0) warn("a packet was lost");
        free(packet.bytes);
      } else {
        packet.at = pass(&packet.to->in, packet.at, packet.length), packet.has_queued = true;
        push(packet);
      }
    }
    if (is_cut) machines[0].out.rate /= 5, machines[0].in.rate /= 5, is_cut = 0;
    if (is_asked) printf("%ld %ld\n", packets, carried), fflush(stdout), is_asked = 0;
  }
}
