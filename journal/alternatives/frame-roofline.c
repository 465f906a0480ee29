// What receiving a frame costs with no library: cc -O2 -pthread frame-roofline.c && ./a.out BYTES MODE
// 300 threads get 170 frames a second each. MODE 0 waits with no timeout, 1 with one, and 2 also wakes a second thread.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { READERS = 300, SENDERS = 6, FRAMES = 340, ROOM = 1 << 18 };
static int bytes, mode, in[READERS], out[READERS];
static sem_t handed[READERS];
static _Atomic long spent_ns;

static long now(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}

static void *application(void *number) {
  long began = now(CLOCK_THREAD_CPUTIME_ID);
  for (int i = 0; i < FRAMES; i++) sem_wait(&handed[(long)number]);
  spent_ns += now(CLOCK_THREAD_CPUTIME_ID) - began;
  return 0;
}

static void *receive(void *number) {
  int fd = in[(long)number], poll = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN};
  epoll_ctl(poll, EPOLL_CTL_ADD, fd, &event);
  char *room = malloc(ROOM);
  long began = now(CLOCK_THREAD_CPUTIME_ID);
  for (long got = 0, frames = 0; frames < FRAMES;) {
    if (epoll_wait(poll, &event, 1, mode ? 30 : -1) > 0) got += read(fd, room, ROOM);
    for (; frames < got / bytes; frames++) if (mode == 2) sem_post(&handed[(long)number]);
  }
  spent_ns += now(CLOCK_THREAD_CPUTIME_ID) - began;
  return 0;
}

static void *send_all(void *first) {
  char *frame = calloc(1, bytes);
  for (long i = 0, due = now(CLOCK_MONOTONIC); i < FRAMES; i++) {
    for (long r = (long)first; r < READERS; r += SENDERS) if (write(out[r], frame, bytes) < 0) exit(1);
    long left = (due += 1000000000 / 170) - now(CLOCK_MONOTONIC);
    if (left > 0) usleep(left / 1000);
  }
  return 0;
}

int main(int count, char **words) {
  if (count != 3) return 2;
  bytes = atoi(words[1]), mode = atoi(words[2]);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1, started = 0;
  setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  if (bind(listener, (void *)&address, size) || listen(listener, 8) || getsockname(listener, (void *)&address, &size)) return 1;
  pthread_t threads[2 * READERS + SENDERS];
  for (long r = 0; r < READERS; r++) {
    if (connect(in[r] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, size)) return 1;
    setsockopt(out[r] = accept(listener, 0, 0), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    sem_init(&handed[r], 0, 0);
    pthread_create(&threads[started++], 0, receive, (void *)r);
    if (mode == 2) pthread_create(&threads[started++], 0, application, (void *)r);
  }
  for (long s = 0; s < SENDERS; s++) pthread_create(&threads[started++], 0, send_all, (void *)s);
  while (started) pthread_join(threads[--started], 0);
  printf("%d/%d: %.1f us; ", bytes, mode, spent_ns / 1e3 / READERS / FRAMES);
}
