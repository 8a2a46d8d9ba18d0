//! Clients that show any certificate or none, and send whatever they are told. They use TLS and HTTP/2 as any
//! other program would, and share no code with the door.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use rightlink_client::ClusterId;
use rightlink_gateway::proto;
use rightlink_wire::{CallerNumber, FailureKind, Hello, Op, Outcome, Request, Response};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};

use crate::support::{Cluster, PATIENCE};

/// Who calls which node.
#[derive(Clone)]
pub struct Intruder {
    address: SocketAddr,
    config: ClientConfig,
    cluster: ClusterId,
}

pub struct Line(pub StreamOwned<ClientConnection, TcpStream>);

pub struct WebLine(pub SendRequest<Bytes>, pub ClusterId);

impl Intruder {
    /// It trusts the cluster's authority, whoever issued `identity`.
    pub fn new(cluster: &Cluster, node: usize, identity: Option<&Path>) -> Intruder {
        let certificates = |path: &Path| CertificateDer::pem_file_iter(path).unwrap().map(Result::unwrap);
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(&cluster.local.authority_dir().join("ca.pem")));
        #[allow(deprecated, reason = "there is only one provider in this program")]
        let builder = ClientConfig::builder().with_root_certificates(roots);
        let config = match identity {
            None => builder.with_no_client_auth(),
            Some(dir) => {
                let key = PrivateKeyDer::from_pem_file(dir.join("key.pem")).unwrap();
                builder.with_client_auth_cert(certificates(&dir.join("cert.pem")).collect(), key).unwrap()
            }
        };
        Intruder { address: cluster.local.address(node).parse().unwrap(), config, cluster: cluster.id() }
    }

    /// Calls this address instead of the node's.
    pub fn calling(self, address: &str) -> Intruder {
        Intruder { address: address.parse().unwrap(), ..self }
    }

    /// From another address than honest callers have.
    pub fn socket(&self) -> io::Result<TcpStream> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from(([127, 0, 0, 66], 0)).into())?;
        socket.set_tcp_nodelay(true).and_then(|()| socket.set_read_timeout(Some(PATIENCE)))?;
        socket.connect(&self.address.into()).map(|()| socket.into())
    }

    fn asking_for(&self, protocol: &str) -> (Arc<ClientConfig>, ServerName<'static>) {
        let mut config = self.config.clone();
        config.alpn_protocols = vec![protocol.into()];
        (Arc::new(config), self.address.ip().into())
    }

    pub fn session(&self, protocol: &str) -> ClientConnection {
        let (config, name) = self.asking_for(protocol);
        ClientConnection::new(config, name).unwrap()
    }

    /// The error is the machine's reason, if it gave one.
    pub fn greet(&self, hello: Hello) -> io::Result<Line> {
        let mut line = Line(StreamOwned::new(self.session("rightlink"), self.socket()?));
        line.write(|out| hello.encode_frame(out))?;
        Hello::decode(line.frame()?).unwrap().error.map_or(Ok(line), |reason| Err(io::Error::other(reason)))
    }

    pub fn connect(&self) -> io::Result<Line> {
        self.greet(Hello::new(Some(self.cluster.0)))
    }

    pub async fn connect_to_web(&self) -> io::Result<WebLine> {
        let socket = self.socket()?;
        socket.set_nonblocking(true)?;
        let (config, name) = self.asking_for("h2");
        let socket = tokio::net::TcpStream::from_std(socket)?;
        let socket = tokio_rustls::TlsConnector::from(config).connect(name, socket).await?;
        let (sender, connection) = h2::client::handshake(socket).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(WebLine(sender, self.cluster))
    }
}

impl Line {
    pub fn write(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut bytes = Vec::new();
        encode(&mut bytes);
        self.0.write_all(&bytes).and_then(|()| self.0.flush())
    }

    pub fn frame(&mut self) -> io::Result<Bytes> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut payload = vec![0; u32::from_be_bytes(length) as usize];
        self.0.read_exact(&mut payload).map(|()| payload.into())
    }

    /// Sends the same request so many times.
    pub fn send(&mut self, op: &Op, times: u64) -> io::Result<()> {
        self.send_for(None, op, times)
    }

    /// Does the same as a proxy would for `caller`.
    pub fn send_for(&mut self, caller: Option<CallerNumber>, op: &Op, times: u64) -> io::Result<()> {
        let request = |id| Request {
            caller: caller
                .map(|number| rightlink_wire::Caller { number: Some(number), ..Default::default() }),
            ..Request::new(id, op.clone())
        };
        self.write(|out| (0..times).for_each(|id| request(id).encode_frame(out)))
    }

    /// Tries again only while the machine is busy.
    pub fn call(&mut self, op: &Op) -> io::Result<Response> {
        loop {
            self.send(op, 1)?;
            let response = Response::decode(self.frame()?).unwrap();
            if failure(&response) != Some(FailureKind::Busy) {
                return Ok(response);
            }
        }
    }

    /// Waits, saying nothing, until the machine hangs up.
    pub fn is_hung_up_on(&mut self) -> bool {
        self.frame().is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock)
    }
}

pub fn failure(response: &Response) -> Option<FailureKind> {
    if let Outcome::Failed(failure) = &response.outcome { Some(failure.kind) } else { None }
}

impl WebLine {
    pub async fn status_of(&self, path: &str) -> Result<u16, h2::Error> {
        let request = http::Request::get(format!("https://machine{path}")).body(()).unwrap();
        Ok(self.0.clone().ready().await?.send_request(request, true)?.0.await?.status().as_u16())
    }

    /// Returns the body of a successful answer.
    pub async fn page(&self, path: &str) -> Option<String> {
        let request = http::Request::get(format!("https://machine{path}")).body(()).unwrap();
        let response = self.0.clone().ready().await.ok()?.send_request(request, true).ok()?.0.await.ok()?;
        let (mut body, mut bytes) =
            (response.status().is_success().then_some(response)?.into_body(), Vec::new());
        while let Some(data) = body.data().await {
            bytes.extend(data.ok()?);
        }
        String::from_utf8(bytes).ok()
    }

    /// Returns a deadline that is minutes ahead.
    pub async fn deadline(&self, key: &bytes::Bytes) -> Option<proto::Deadline> {
        let (_, answer) = self.call("GetStamp", &proto::GetStampRequest { key: key.clone() }).await.unwrap();
        let proto::GetStampResponse { stamp, run } = prost::Message::decode(&answer[..]).unwrap();
        Some(proto::Deadline { not_after: stamp + 300_000, run, ..Default::default() })
    }

    /// Begins a gRPC call. Unless it is `whole`, the last byte is never sent.
    pub async fn begin(
        &self,
        method: &str,
        message: &impl prost::Message,
        whole: bool,
    ) -> Result<ResponseFuture, h2::Error> {
        self.begin_with(
            http::Request::post(format!("https://machine/rightlink.store.v1.Store/{method}")),
            message,
            whole,
        )
        .await
    }

    /// The same, for any path and with any headers.
    pub async fn begin_with(
        &self,
        request: http::request::Builder,
        message: &impl prost::Message,
        whole: bool,
    ) -> Result<ResponseFuture, h2::Error> {
        let request = request
            .header("content-type", "application/grpc")
            .header("rightlink-cluster-id", self.1.to_string())
            .body(())
            .unwrap();
        let mut body =
            [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat();
        body.truncate(body.len() - usize::from(!whole));
        let (response, mut stream) = self.0.clone().ready().await?.send_request(request, false)?;
        stream.send_data(body.into(), whole).map(|()| response)
    }

    /// The status code of a gRPC call, and its messages without the header of the first.
    pub async fn call(
        &self,
        method: &str,
        message: &impl prost::Message,
    ) -> Result<(u8, Vec<u8>), h2::Error> {
        WebLine::finish(self.begin(method, message, true).await?).await
    }

    /// Does the same for a table.
    pub async fn call_in(&self, table: &str, method: &str, message: &impl prost::Message) -> (u8, Vec<u8>) {
        let request = http::Request::post(format!("https://machine/rightlink.store.v1.Store/{method}"));
        let call = self.begin_with(request.header("rightlink-table", table), message, true).await;
        WebLine::finish(call.unwrap()).await.unwrap()
    }

    async fn finish(call: ResponseFuture) -> Result<(u8, Vec<u8>), h2::Error> {
        let (head, mut body) = call.await?.into_parts();
        let mut bytes = Vec::new();
        while let Some(data) = body.data().await.transpose()? {
            body.flow_control().release_capacity(data.len())?;
            bytes.extend(data);
        }
        let trailers = body.trailers().await?.unwrap_or(head.headers);
        Ok((trailers["grpc-status"].to_str().unwrap().parse().unwrap(), bytes.into_iter().skip(5).collect()))
    }
}
