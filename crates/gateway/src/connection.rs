//! One connection, of HTTP/1 or HTTP/2.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rightlink_access::{Credentials, Identity};
use rightlink_server::WebCaller;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio_rustls::TlsAcceptor;

/// For the head of an HTTP/1 request, counted from the end of the last.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
const MAX_HEAD_BYTES: u32 = 16 * 1024;

type Ended = Result<(), Box<dyn Error + Send + Sync>>;

/// Every request carries its caller, as an `Arc<Identity>` among its extensions.
pub async fn serve(caller: WebCaller, credentials: Option<Credentials>, router: Router) {
    if let Err(error) = unwrap_and_speak(caller, credentials, router).await {
        tracing::debug!(error, "a web connection failed");
    }
}

async fn unwrap_and_speak(caller: WebCaller, credentials: Option<Credentials>, router: Router) -> Ended {
    let WebCaller { socket, tls, share: _share } = caller;
    let socket = TcpStream::from_std(socket)?;
    let Some((session, pass)) = tls else { return speak(socket, Identity::anyone(), router).await };

    // The door has done the handshake, so its connection takes the place of the acceptor's new one.
    let (credentials, answered) = credentials.zip(session.into_answered()).ok_or("not a caller's session")?;
    let acceptor = TlsAcceptor::from(credentials.server_config());
    let socket = acceptor.accept_with(socket, |new| *new = answered).await?;
    let (hang_up, void) = oneshot::channel();
    pass.when_void(move || _ = hang_up.send(()));
    tokio::select! {
        biased;
        _ = void => Ok(pass.check()?),
        ended = speak(socket, pass.identity().clone(), router) => ended,
    }
}

async fn speak(
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    caller: Identity,
    router: Router,
) -> Ended {
    let service = TowerToHyperService::new(router.layer(Extension(Arc::new(caller))));
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_PATIENCE)
        .max_buf_size(MAX_HEAD_BYTES as usize);
    // gRPC would hand the date to its callers, among the trailers of every failure.
    builder.http2().auto_date_header(false).max_header_list_size(MAX_HEAD_BYTES);
    builder.serve_connection(TokioIo::new(socket), service).await
}
