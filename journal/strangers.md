# What a stranger can make a machine do

An outside review found two holes. We took each as a class.

## Work before authentication

**The problem.** A caller with no valid certificate showed a made-up chain of under 64 KiB, with very many paths through it. By the review's figures a handshake
thread searched it for about ten seconds, and one such handshake for each thread kept every new connection out. The library limits its search, but far too late for us.

**What else there is.** We read everything that runs before a certificate is accepted. gRPC and HTTP share the native port and its handshake, so there is only one such path.

| Step | Was | Is |
|---|---|---|
| Searching a caller's chain | Exponential in its length | At most three intermediates, so 16 paths |
| Searching the chain of a machine that we call | The same, on the one thread that dials all peers | The same limit |
| Reading a handshake | Limited only for each message, at 64 KiB, by the library | 16 KiB in all, however it is cut up |
| Taking turns by address | An IPv6 host could pass for any number of callers | A /64 is one caller |
| A plain greeting, time, open files | 4 KiB, five seconds, and the oldest from the largest source is turned out | Unchanged |

The budget of bytes would not have done alone: the part of the review's chain that has the paths is 48 certificates, and fits. The limit on intermediates would not bound
what we have not thought of. So there are both.

## Other sites' pages

**The problem.** tonic carries out a request of any method and content type. So any page could send a plain POST through the browser of someone who had the console's
certificate, and without TLS a page could also read, by pointing its own host name at a machine (DNS rebinding).

**Writes** were easy: a call must be a POST of `application/grpc`, and a browser may only read.

**Rebinding** had three options.

| Option | |
|---|---|
| Serve only known host names, to everyone | Breaks Prometheus and gRPC behind any alias or service name |
| Go by `Origin` and `Sec-Fetch-Site` | A rebound page's GET is of its own origin, and over plain HTTP has neither |
| **Serve only known host names to browsers, and know a browser also by `Accept-Language` or `User-Agent`** | Chosen. A page can change the value of those headers, but cannot remove them |

We tried it in headless Chromium, with a host name mapped to the machine. A rebound GET was refused, also with an empty `Accept-Language` and Prometheus's `User-Agent`.
A rebound gRPC put and a cross-site put stored nothing, a cross-site GET failed, and the console itself worked. We tried no other browser. With TLS nothing rests on
recognising a rebound page, since the certificate does not cover the attacker's host name.
