//! Finding the group that holds a key, on behalf of a client or a leader. All that is kept here is a hint
//! (Rule 1): wrong or missing, it costs hops and never an answer.

pub(crate) mod anti_entropy;
mod copies;
mod crowds;
mod detour;
mod inquirers;
mod neighbours;
mod relay;
mod search;
mod searches;
pub(crate) mod survey;
mod trail;

pub use self::copies::Copies;
pub use self::inquirers::Inquirers;
pub use self::neighbours::Neighbours;
pub use self::relay::Relays;
pub use self::search::SearchContext;
pub use self::searches::{Finished, LookupId, Owner, PassId, Searches};
pub use self::survey::Survey;
