//! One connection, of HTTP/1 or HTTP/2.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::response::Response;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use rightlink_access::{Credentials, Identity};
use rightlink_client::Client;
use rightlink_server::WebCaller;
use rightlink_wire::CallerNumber;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio_rustls::TlsAcceptor;

use crate::front::Front;
use crate::grpc;
use crate::socket::Socket;
use crate::tab::{MAX_CANCELLED, MAX_STREAMS, Tab};
use crate::visitor::Visitor;

/// For the head of an HTTP/1 request, counted from the end of the last.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);
const MAX_HEAD_BYTES: u32 = 16 * 1024;

type Ended = Result<(), Box<dyn Error + Send + Sync>>;

/// Every request carries its caller among its extensions, as an `Arc<Identity>` and an `Arc<Visitor>`.
pub async fn serve(
    caller: WebCaller,
    credentials: Option<Credentials>,
    lane: Arc<Client>,
    front: Arc<Front>,
) {
    let WebCaller { socket, tls, share, readings, .. } = caller;
    let identity = Arc::new(tls.as_ref().map_or_else(Identity::anyone, |(_, pass)| pass.identity().clone()));
    let pass = tls.as_ref().map(|(_, pass)| pass.clone());
    let number = CallerNumber::new(share.party_number());
    let tab = Tab::new(share);
    let (charged, tables) = (tab.clone(), Arc::default());
    let service = service_fn(move |request: Request<Incoming>| {
        let (mut request, bill) = charged.charge_request(request);
        // Nothing else reads a body, and one that waited unread would not be charged for.
        if !grpc::is_call(&request) {
            *request.body_mut() = Body::empty();
        }
        let visitor = Visitor {
            pass: pass.clone(),
            bill: bill.clone(),
            lane: lane.clone(),
            number,
            readings: readings.clone(),
            tables: Arc::clone(&tables),
        };
        request.extensions_mut().insert(identity.clone());
        request.extensions_mut().insert(Arc::new(visitor));
        let (front, unstarted) = (front.clone(), charged.count_unstarted());
        // HTTP/2 would copy so large a future several times before it runs.
        Box::pin(async move {
            drop(unstarted);
            let response = front.answer(&mut request).await;
            Ok(bill.pass_to(response))
        })
    });
    let converse = async {
        let socket = TcpStream::from_std(socket)?;
        let Some(((session, pass), credentials)) = tls.zip(credentials) else {
            return speak(Socket::new(socket, tab.clone()), service).await;
        };
        // The door has done the handshake, so its connection takes the place of the acceptor's new one.
        let answered = session.into_answered().expect("the door only answers");
        let acceptor = TlsAcceptor::from(credentials.server_config());
        let socket = acceptor.accept_with(socket, |new| *new = answered).await?;
        let (hang_up, void) = oneshot::channel();
        pass.when_void(move || _ = hang_up.send(()));
        tokio::select! {
            biased;
            _ = void => Ok(pass.check()?),
            ended = speak(Socket::new(socket, tab.clone()), service) => ended,
        }
    };
    let ended = tokio::select! {
        biased;
        () = tab.overdrawn.notified() => Err("its caller leaves too much unsent or unread".into()),
        ended = converse => ended,
    };
    if let Err(error) = ended {
        tracing::debug!(error, "a web connection failed");
    }
}

async fn speak(
    socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
    service: impl Service<Request<Incoming>, Response = Response, Error = Infallible, Future: Send + 'static>,
) -> Ended {
    let mut builder = Builder::new(TokioExecutor::new());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_PATIENCE)
        .max_buf_size(MAX_HEAD_BYTES as usize);
    // gRPC would hand the date to its callers, among the trailers of every failure.
    builder
        .http2()
        .auto_date_header(false)
        .max_concurrent_streams(MAX_STREAMS)
        .max_pending_accept_reset_streams(MAX_CANCELLED)
        .max_header_list_size(MAX_HEAD_BYTES);
    builder.serve_connection(TokioIo::new(socket), service).await
}
