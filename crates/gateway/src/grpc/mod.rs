//! The store's operations, for callers in any language.

use axum::Router;

use crate::gateway::Store;

pub fn routes(store: &Store) -> Router {
    let _ = &store.client;
    Router::new()
}
