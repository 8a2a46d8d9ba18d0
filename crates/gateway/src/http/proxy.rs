//! What a proxy serves over HTTP: its own health and metrics. The console and the list of targets are the machines'.

use std::fmt;
use std::time::SystemTime;

use axum::Router;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::StatusCode;
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use rightlink_client::Credentials;
use rightlink_server::{ProxyMonitor, ProxyStatus};

use super::metrics::{self, Page};
use super::{Problem, require_sight};

const NOT_SERVED: &str =
    "this is a proxy, which serves /metrics, /livez and /readyz. The console is on every machine.\n";

pub fn routes(monitor: &ProxyMonitor, tls: Option<&Credentials>) -> Router {
    let tls = tls.cloned();
    let scrape = async move |State(monitor): State<ProxyMonitor>, headers: HeaderMap| {
        metrics::render(Scrape { monitor, certificate_expires: tls.map(|own| own.expiry().at) }, &headers)
    };
    Router::new()
        .route("/metrics", get(scrape))
        .route_layer(from_fn(require_sight))
        .route("/livez", get("live\n"))
        .route("/readyz", get(ready))
        .fallback((StatusCode::NOT_FOUND, NOT_SERVED))
        .with_state(monitor.clone())
}

/// Succeeds while the proxy passes requests on.
async fn ready(State(monitor): State<ProxyMonitor>) -> Result<impl IntoResponse, Problem> {
    let cut_off = || Problem::unavailable("this proxy has not heard from the cluster lately");
    monitor.status().is_ready.then_some("ready\n").ok_or_else(cut_off)
}

/// One reading of a proxy's metrics.
#[derive(Debug)]
struct Scrape {
    monitor: ProxyMonitor,
    certificate_expires: Option<SystemTime>,
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let ProxyStatus { is_ready, in_flight, client_connections, upstream } = self.monitor.status();
        let mut page = Page(encoder);
        page.gauge("proxy_ready", "Whether /readyz succeeds", is_ready.into())?;
        page.certificate(self.certificate_expires)?;
        page.gauge("proxy_in_flight", "Operations that wait for the cluster", in_flight as f64)?;
        page.gauge("proxy_client_connections", "Clients of the native protocol", client_connections as f64)?;
        page.gauge("proxy_upstream_connections", "Connections to machines", upstream.connections as f64)?;
        page.counter("proxy_upstream_requests", "Requests that it has sent to machines", upstream.requests)?;
        page.counter("proxy_upstream_batches", "Writes to a socket that carried those", upstream.batches)?;
        page.traffic(&self.monitor.traffic())
    }
}
