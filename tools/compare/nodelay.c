// Loaded into Valkey, this turns off Nagle's algorithm on the links that replicas make to their primary.
// Valkey has no setting for that end, and an acknowledgment can otherwise wait for 40 ms.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    int on = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    return syscall(SYS_connect, socket, address, length);
}
