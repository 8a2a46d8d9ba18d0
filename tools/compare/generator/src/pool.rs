//! Connections that each carry many requests at once.

use std::sync::Arc;

pub struct Pool<C> {
    connections: Vec<Arc<C>>,
}

impl<C> Pool<C> {
    pub fn new(connections: Vec<C>) -> Pool<C> {
        Pool { connections: connections.into_iter().map(Arc::new).collect() }
    }

    /// Hold it until the answer has come: a connection's holders are its requests under way. Ties go to the
    /// first, so a light load keeps few connections busy, and their caches warm.
    pub fn least_busy(&self) -> Arc<C> {
        let least = self.connections.iter().min_by_key(|connection| Arc::strong_count(connection));
        least.expect("a pool is never empty").clone()
    }
}
