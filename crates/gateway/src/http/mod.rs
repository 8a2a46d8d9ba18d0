//! What an operator and a monitoring system see.

use axum::Router;

use crate::gateway::Store;

pub fn routes(store: &Store) -> Router {
    let _ = &store.address;
    Router::new()
}
