//! The console: a page that is built into the program, and the questions that it asks.

mod lookout;
mod picture;
mod rates;
mod upkeep;

use std::sync::Arc;

use axum::extract::Query;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Extension, Json, Router};
use rightlink_access::Identity;
use rightlink_client::ScanKey;
use rightlink_wire::{Op, Where};
use serde::Deserialize;
use serde_json::{Value, json};

pub use self::lookout::{Lookout, Picture};
use super::Problem;
use crate::gateway::Store;
use crate::visitor::Visitor;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const PAGE: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/console/icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("page/style.css")),
    ("/console/main.js", SCRIPT, include_str!("page/main.js")),
    ("/console/show.js", SCRIPT, include_str!("page/show.js")),
    ("/console/figures.js", SCRIPT, include_str!("page/figures.js")),
    ("/console/fleet.js", SCRIPT, include_str!("page/fleet.js")),
    ("/console/heat.js", SCRIPT, include_str!("page/heat.js")),
    ("/console/parcel.js", SCRIPT, include_str!("page/parcel.js")),
    ("/console/upkeep.js", SCRIPT, include_str!("page/upkeep.js")),
    ("/console/path.js", SCRIPT, include_str!("page/path.js")),
];

pub fn routes(lookout: Lookout) -> Router<Store> {
    let picture = async move || {
        lookout.next().await.map(|picture| ([(CONTENT_TYPE, "application/json")], picture.json))
    };
    let router = Router::new()
        .route("/console/picture", get(picture))
        .route("/console/path", get(path))
        .route("/console/parcel", get(parcel));
    PAGE.into_iter().fold(router, |router, (path, kind, text)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    })
}

#[derive(Deserialize)]
struct Sought {
    key: String,
}

async fn path(
    Extension(caller): Extension<Arc<Identity>>,
    Extension(visitor): Extension<Arc<Visitor>>,
    Query(sought): Query<Sought>,
) -> Result<Json<Value>, Problem> {
    let key = ScanKey::parse_bound(&sought.key)?;
    visitor.record(caller.admit(&mut Op::Locate { key: key.clone() }))?;
    Ok(Json(rightlink_census::path::to_json(&visitor.client().locate(key).await?, ScanKey::show)))
}

#[derive(Deserialize)]
struct Parcel {
    id: String,
}

/// Gives the first page of a parcel's scans, and a sentence on what it may lack.
async fn parcel(
    Extension(caller): Extension<Arc<Identity>>,
    Extension(visitor): Extension<Arc<Visitor>>,
    Query(Parcel { id }): Query<Parcel>,
) -> Result<Json<Value>, Problem> {
    let request = Where { parcel: ScanKey::parse_parcel(&id), ..Where::default() };
    visitor.record(caller.admit(&mut Op::Where(Box::new(request.clone()))))?;
    let page = visitor.client().where_page(&request, Default::default()).await?;
    let scan =
        |(key, value)| json!({ "key": ScanKey::show_key(key), "value": String::from_utf8_lossy(value) });
    let note = match (&page.gap, &page.cursor) {
        (Some(gap), _) => format!("The answer is partial: {}.", gap.reason),
        (None, Some(_)) => "These are its first scans. `rightlink where` prints all.".into(),
        (None, None) if page.scans.is_empty() => "It has no scans.".into(),
        (None, None) => "These are all its scans.".into(),
    };
    Ok(Json(json!({ "scans": page.scans.iter().map(scan).collect::<Vec<_>>(), "note": note })))
}
