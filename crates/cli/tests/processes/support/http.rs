//! Asking over HTTP.

use super::PATIENCE;

/// The status and the body, or `None` if there was no answer.
pub fn fetch(address: &str, path: &str) -> Option<(u16, String)> {
    fetch_with(address, path, &[])
}

/// Like [`fetch`], with further headers.
pub fn fetch_with(address: &str, path: &str, headers: &[(&str, &str)]) -> Option<(u16, String)> {
    let request = ureq::get(format!("http://{address}{path}"));
    let request =
        headers.iter().fold(request, |request, &(name, value)| request.header(name, value)).config();
    let request = request.http_status_as_error(false).proxy(None).timeout_global(Some(PATIENCE)).build();
    let mut response = request.call().ok()?;
    Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
}
