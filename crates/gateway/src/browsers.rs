//! Keeping other sites' web pages out.
//!
//! A browser lends its certificate, and its place on the network, to every page that it shows. Any page can make
//! it send a GET or a plain POST anywhere. A page can also point its own host name at this machine (*DNS
//! rebinding*), and the browser then lets it send anything and read the answers. So a request from a browser is
//! served only if it is a read, made by the console's own page, under a host name that we know to be ours.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderValue, Method, header};
use axum::response::Response;

/// Sent with every response, for the browser to enforce.
const RESPONSE_HEADERS: [(&str, &str); 5] = [
    // Keys and addresses are other people's text. If one were ever taken for markup, it still could not run.
    ("content-security-policy", "default-src 'self'; frame-ancestors 'none'"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
    // These two keep a response out of another site's process, where a browser does not say who is asking.
    ("cross-origin-resource-policy", "same-origin"),
    ("cross-origin-opener-policy", "same-origin"),
];

/// The host names under which a browser may reach this machine.
#[derive(Clone)]
pub enum Hosts {
    /// With TLS, the browser itself checks the name against the machine's certificate.
    Certified,
    /// These, each with or without a port, and those that no name server can point elsewhere.
    Listed(Arc<[String]>),
}

impl Hosts {
    fn contain(&self, authority: &str) -> bool {
        let Hosts::Listed(names) = self else { return true };
        let host = host_of(authority);
        host.parse::<IpAddr>().is_ok()
            || host.eq_ignore_ascii_case("localhost")
            || names.iter().any(|name| host.eq_ignore_ascii_case(host_of(name)))
    }
}

/// Tells the browser to guard the response.
pub fn guard(response: &mut Response) {
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
}

/// Refuses what another site's page may have asked for.
pub fn check(request: &Request, hosts: &Hosts) -> Result<(), String> {
    let text = |name: &str| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    if !is_from_browser(request) {
        return Ok(());
    }
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return Err("a browser may only read".into());
    }
    let authority = request.uri().authority().map(|authority| authority.as_str());
    let authority = authority.or(text("host")).unwrap_or_default();
    if !hosts.contain(authority) {
        return Err(format!(
            "this machine does not know `{}` as a name of its own. Use its address, or start it with that name \
             in --console-hosts",
            host_of(authority)
        ));
    }
    // Other sites may link to the console. They cannot read the window that opens, or put it in a frame.
    let is_link = request.uri().path() == "/" && text("sec-fetch-dest") == Some("document");
    let is_own_site = text("sec-fetch-site").is_none_or(|site| ["same-origin", "none"].contains(&site));
    let is_own_origin = text("origin")
        .is_none_or(|origin| origin.split_once("://").is_some_and(|(_, from)| from == authority));
    if is_link || (is_own_site && is_own_origin) {
        Ok(())
    } else {
        Err("the request was made by another site's page".into())
    }
}

/// Browsers add these headers, and a page cannot take them away. Prometheus, curl and gRPC's libraries send none.
/// A rebound page's GET has no `Origin`, and without TLS no `Sec-Fetch-Site` either, which is why the others count.
fn is_from_browser(request: &Request) -> bool {
    let headers = request.headers();
    ["origin", "sec-fetch-site", "accept-language"].iter().any(|&name| headers.contains_key(name))
        || headers.get(header::USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"))
}

/// Strips the port, and the brackets of an IPv6 address.
fn host_of(authority: &str) -> &str {
    match authority.strip_prefix('[') {
        Some(rest) => rest.split(']').next(),
        None => authority.split(':').next(),
    }
    .unwrap_or_default()
}
