//! One connection, of HTTP/1 or HTTP/2.

use std::sync::Arc;

use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rightlink_access::Identity;
use tokio::net::TcpStream;

/// Every request carries its caller, as an `Arc<Identity>` among its extensions.
pub async fn serve(socket: std::net::TcpStream, router: Router) {
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    let router = router.layer(Extension(Arc::new(Identity::anyone())));
    let (socket, service) = (TokioIo::new(socket), TowerToHyperService::new(router));
    let mut builder = Builder::new(TokioExecutor::new());
    // gRPC would hand the date to its callers, among the trailers of every failure.
    builder.http2().auto_date_header(false);
    if let Err(error) = builder.serve_connection(socket, service).await {
        tracing::debug!(error, "a web connection failed");
    }
}
