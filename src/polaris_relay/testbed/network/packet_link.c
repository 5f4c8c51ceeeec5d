/* The process that carries one link of the netns emulator.
 *
 * Usage: packet-link DEVICE FIRST_NAMESPACE_PATH SECOND_NAMESPACE_PATH
 * Creates the TUN device DEVICE in both network namespaces and forwards IP packets between them through a
 * drop-tail queue, a rate limit, random loss, a delay and reordering. emulator.py describes the commands on
 * standard input. The devices disappear when the process ends.
 *
 * The devices offer TCP segmentation offload, so one read can return many segments. The queue, the rate, loss
 * and reordering still apply to each MTU-sized segment with its own headers. Consecutive segments with the
 * same outcome are written as one packet, as generic receive offload would merge them.
 *
 * The kernel assigns each flow to one device queue, and each queue has one thread per direction, so threads
 * never reorder a flow. The threads of a direction share its rate through `idle_ns`.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/ip.h>
#include <linux/tcp.h>
#include <linux/virtio_net.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NS_PER_MS 1000000
#define NS_PER_S 1000000000
#define NICENESS -10
#define MAX_QUEUE_COUNT 4
#define MAX_PACKET_BYTES 65536
/* Reads are cheaper than writes and take precedence, because a full device queue would drop packets. */
#define MAX_READ_BATCH_PACKETS 256
#define MAX_WRITE_BATCH_PACKETS 32
#define REORDER_DELAY_NS (10 * NS_PER_MS)
/* Longest transmission time of the segments merged into one packet, and a busy thread's sleep between
 * batches. Like interrupt moderation, it trades this much jitter for fewer wake-ups. */
#define COALESCING_NS 100000

enum outcome { DROPPED, IN_ORDER, REORDERED };

struct direction {
    atomic_bool is_up;
    _Atomic double ns_per_byte, loss_probability, reorder_probability;
    atomic_llong delay_ns, queue_ns;
    atomic_llong idle_ns; /* When the last accepted segment will have been transmitted. */
    atomic_llong delivered_bytes, delivered_packets, lost_packets, overflow_packets;
};

struct packet {
    struct packet *next;
    int64_t delivery_ns;
    size_t size;        /* Bytes in `data`. */
    size_t header_size; /* IP and TCP header bytes that each segment repeats; 0 without offload. */
    size_t segment_count;
    struct virtio_net_hdr offload;
    _Alignas(struct iphdr) uint8_t data[];
};

struct fifo {
    struct packet *head, *tail;
};

struct worker {
    struct direction *direction;
    int input_fd, output_fd;
    struct fifo in_order, reordered;
    unsigned short random_state[3];
    struct packet *input;
};

static int64_t get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * NS_PER_S + now.tv_nsec;
}

static struct packet *allocate_packet(size_t size) {
    struct packet *packet = malloc(sizeof *packet + size);
    if (!packet) err(1, "malloc: size=%zu", size);
    *packet = (struct packet){.size = size, .segment_count = 1};
    return packet;
}

static struct tcphdr *get_tcp_header(struct packet *packet) {
    return (struct tcphdr *)(packet->data + (packet->data[0] & 0x0f) * 4);
}

static void update_ip_checksum(struct iphdr *ip) {
    const uint8_t *bytes = (const uint8_t *)ip;
    uint32_t sum = 0;
    ip->check = 0;
    for (int index = 0; index < ip->ihl * 4; index += 2) sum += bytes[index] << 8 | bytes[index + 1];
    while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
    ip->check = htons(~sum);
}

/* Copy the headers and the payload bytes [start, end) of `source`. The TCP checksum needs no update: an
 * offloaded packet is marked VIRTIO_NET_HDR_F_NEEDS_CSUM, which the receiving kernel treats as verified. */
static struct packet *copy_segments(const struct packet *source, size_t start, size_t end) {
    size_t header_size = source->header_size;
    struct packet *packet = allocate_packet(header_size + end - start);
    packet->header_size = header_size;
    packet->offload = source->offload;
    memcpy(packet->data, source->data, header_size);
    memcpy(packet->data + header_size, source->data + header_size + start, end - start);
    if (header_size == 0) return packet;

    packet->segment_count = howmany(end - start, source->offload.gso_size);
    packet->offload.hdr_len = header_size;
    if (packet->segment_count == 1) packet->offload.gso_type = VIRTIO_NET_HDR_GSO_NONE;
    struct iphdr *ip = (struct iphdr *)packet->data;
    ip->tot_len = htons(packet->size);
    update_ip_checksum(ip);
    struct tcphdr *tcp = get_tcp_header(packet);
    tcp->seq = htonl(ntohl(tcp->seq) + start);
    if (header_size + end < source->size) tcp->fin = tcp->psh = 0;
    return packet;
}

/* Pass one segment through the queue and the random faults. Set `*transmitted_ns` unless it overflows. */
static enum outcome transmit_segment(struct worker *worker, size_t size, int64_t now_ns,
                                     int64_t *transmitted_ns) {
    struct direction *direction = worker->direction;
    long long idle_ns = direction->idle_ns;
    do {
        if (idle_ns - now_ns > direction->queue_ns) {
            direction->overflow_packets++;
            return DROPPED;
        }
        *transmitted_ns = MAX(idle_ns, now_ns) + (int64_t)(size * direction->ns_per_byte + 0.5);
    } while (!atomic_compare_exchange_weak(&direction->idle_ns, &idle_ns, *transmitted_ns));
    if (!direction->is_up || erand48(worker->random_state) < direction->loss_probability) {
        direction->lost_packets++;
        return DROPPED;
    }
    return erand48(worker->random_state) < direction->reorder_probability ? REORDERED : IN_ORDER;
}

static void schedule_segments(struct worker *worker, size_t start, size_t end, enum outcome outcome,
                              int64_t transmitted_ns) {
    if (outcome == DROPPED) return;
    struct packet *packet = copy_segments(worker->input, start, end);
    struct fifo *fifo = outcome == REORDERED ? &worker->reordered : &worker->in_order;
    packet->delivery_ns = transmitted_ns + worker->direction->delay_ns;
    if (outcome == REORDERED) packet->delivery_ns += REORDER_DELAY_NS;
    if (fifo->head) fifo->tail->next = packet;
    else fifo->head = packet;
    fifo->tail = packet;
}

/* Split `worker->input` into runs of segments with the same outcome, and schedule their delivery. */
static void accept_packet(struct worker *worker) {
    struct packet *input = worker->input;
    size_t segment_size = input->size;
    input->header_size = 0;
    if (input->offload.gso_type == VIRTIO_NET_HDR_GSO_TCPV4) {
        struct tcphdr *tcp = get_tcp_header(input);
        input->header_size = (uint8_t *)tcp - input->data + tcp->doff * 4;
        segment_size = input->offload.gso_size;
    }
    size_t payload_size = input->size - input->header_size, run_start = 0;
    int64_t now_ns = get_time_ns(), run_first_ns = 0, run_last_ns = 0, transmitted_ns = 0;
    enum outcome run_outcome = DROPPED;
    for (size_t offset = 0; offset < payload_size; offset += segment_size) {
        size_t wire_size = input->header_size + MIN(segment_size, payload_size - offset);
        enum outcome outcome = transmit_segment(worker, wire_size, now_ns, &transmitted_ns);
        if (outcome != run_outcome || transmitted_ns - run_first_ns > COALESCING_NS) {
            schedule_segments(worker, run_start, offset, run_outcome, run_last_ns);
            run_start = offset;
            run_outcome = outcome;
            run_first_ns = transmitted_ns;
        }
        run_last_ns = transmitted_ns;
    }
    schedule_segments(worker, run_start, payload_size, run_outcome, run_last_ns);
}

static int read_packets(struct worker *worker) {
    struct packet *input = worker->input;
    struct iovec buffers[] = {{&input->offload, sizeof input->offload}, {input->data, MAX_PACKET_BYTES}};
    int packet_count = 0;
    for (; packet_count < MAX_READ_BATCH_PACKETS; packet_count++) {
        ssize_t size = readv(worker->input_fd, buffers, 2);
        if (size <= (ssize_t)sizeof input->offload) break;
        input->size = size - sizeof input->offload;
        /* Links have only IPv4 addresses. The kernel's IPv6 solicitations would disturb the counters. */
        if (input->data[0] >> 4 == 4) accept_packet(worker);
    }
    return packet_count;
}

static int64_t get_delivery_ns(const struct fifo *fifo) {
    return fifo->head ? fifo->head->delivery_ns : INT64_MAX;
}

/* Write the packets that are due. A cut also drops the packets that were in flight when it began. */
static int deliver_packets(struct worker *worker, struct fifo *fifo) {
    struct direction *direction = worker->direction;
    int64_t now_ns = get_time_ns();
    int packet_count = 0;
    for (; packet_count < MAX_WRITE_BATCH_PACKETS && get_delivery_ns(fifo) <= now_ns; packet_count++) {
        struct packet *packet = fifo->head;
        fifo->head = packet->next;
        struct iovec buffers[] = {{&packet->offload, sizeof packet->offload}, {packet->data, packet->size}};
        if (direction->is_up && writev(worker->output_fd, buffers, 2) > 0) {
            direction->delivered_bytes += packet->size + (packet->segment_count - 1) * packet->header_size;
            direction->delivered_packets += packet->segment_count;
        } else {
            direction->lost_packets += packet->segment_count;
        }
        free(packet);
    }
    return packet_count;
}

static void wait_for_packet(struct worker *worker) {
    int64_t delivery_ns = MIN(get_delivery_ns(&worker->in_order), get_delivery_ns(&worker->reordered));
    int64_t now_ns = get_time_ns(), timeout_ns = MAX(delivery_ns - now_ns, 0);
    struct timespec timeout = {timeout_ns / NS_PER_S, timeout_ns % NS_PER_S};
    struct pollfd input = {.fd = worker->input_fd, .events = POLLIN};
    ppoll(&input, 1, delivery_ns == INT64_MAX ? NULL : &timeout, NULL);
    if (input.revents & POLLERR) errx(1, "the TUN device was removed");
}

static void *run_worker(void *argument) {
    struct worker *worker = argument;
    for (;;) {
        int packet_count = read_packets(worker);
        packet_count += deliver_packets(worker, &worker->in_order);
        packet_count += deliver_packets(worker, &worker->reordered);
        if (packet_count <= 1) wait_for_packet(worker);
        else if (packet_count < MAX_WRITE_BATCH_PACKETS) nanosleep(&(struct timespec){0, COALESCING_NS}, NULL);
    }
    return NULL;
}

static void open_device(const char *name, const char *namespace_path, int queue_count, int *queue_fds) {
    int namespace_fd = open(namespace_path, O_RDONLY);
    if (namespace_fd < 0 || setns(namespace_fd, CLONE_NEWNET) < 0) err(1, "setns: path=%s", namespace_path);
    close(namespace_fd);
    for (int index = 0; index < queue_count; index++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE};
        snprintf(request.ifr_name, sizeof request.ifr_name, "%s", name);
        int fd = queue_fds[index] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (fd < 0 || ioctl(fd, TUNSETIFF, &request) < 0) err(1, "TUNSETIFF: device=%s", name);
        if (ioctl(fd, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) < 0) err(1, "TUNSETOFFLOAD: device=%s", name);
    }
}

static void start_worker(struct direction *direction, int input_fd, int output_fd) {
    struct worker *worker = malloc(sizeof *worker);
    if (!worker) err(1, "malloc: size=%zu", sizeof *worker);
    *worker = (struct worker){.direction = direction, .input_fd = input_fd, .output_fd = output_fd};
    worker->input = allocate_packet(MAX_PACKET_BYTES);
    if (getentropy(worker->random_state, sizeof worker->random_state) < 0) err(1, "getentropy");
    pthread_t thread;
    if (pthread_create(&thread, NULL, run_worker, worker) != 0) errx(1, "pthread_create failed");
}

static void run_command(const char *line, struct direction *directions) {
    char verb[4], state[16];
    unsigned index;
    double rate_mbps, delay_ms, loss_percent, queue_ms, reorder_percent;
    int field_count = sscanf(line, "%3s %u %15s %lf %lf %lf %lf %lf", verb, &index, state, &rate_mbps,
                             &delay_ms, &loss_percent, &queue_ms, &reorder_percent);
    if ((field_count != 2 && field_count != 8) || index > 1) errx(1, "invalid command: %s", line);
    struct direction *direction = &directions[index];
    if (field_count == 8) {
        direction->ns_per_byte = 8000 / rate_mbps;
        direction->delay_ns = delay_ms * NS_PER_MS;
        direction->queue_ns = queue_ms * NS_PER_MS;
        direction->loss_probability = loss_percent / 100;
        direction->reorder_probability = reorder_percent / 100;
        direction->is_up = strcmp(state, "up") == 0;
    }
    printf("%lld %lld %lld %lld\n", direction->delivered_bytes, direction->delivered_packets,
           direction->lost_packets, direction->overflow_packets);
    fflush(stdout);
}

/* A real link does not wait for the hosts' CPUs. Without the privilege, the link only has more jitter. */
static void raise_priority(void) {
    setpriority(PRIO_PROCESS, 0, NICENESS);
    /* With autogroup scheduling (see sched(7)), only the session's niceness counts against other sessions. */
    FILE *autogroup = getsid(0) == getpid() ? fopen("/proc/self/autogroup", "w") : NULL;
    if (autogroup) {
        fprintf(autogroup, "%d", NICENESS);
        fclose(autogroup);
    }
}

int main(int argc, char **argv) {
    if (argc != 4) errx(2, "usage: packet-link DEVICE FIRST_NAMESPACE_PATH SECOND_NAMESPACE_PATH");
    raise_priority();
    int queue_count = MIN(howmany(sysconf(_SC_NPROCESSORS_ONLN), 4), MAX_QUEUE_COUNT);
    static struct direction directions[2];
    int queue_fds[2][MAX_QUEUE_COUNT];
    for (int side = 0; side < 2; side++) open_device(argv[1], argv[2 + side], queue_count, queue_fds[side]);
    for (int side = 0; side < 2; side++)
        for (int index = 0; index < queue_count; index++)
            start_worker(&directions[side], queue_fds[side][index], queue_fds[1 - side][index]);
    char line[256];
    while (fgets(line, sizeof line, stdin)) run_command(line, directions);
    return 0;
}
