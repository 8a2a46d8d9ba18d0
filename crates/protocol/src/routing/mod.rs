//! Finding the group that holds a key, on behalf of a client or a leader. All that is kept here is a hint
//! (Rule 1): wrong or missing, it costs hops and never an answer.

mod anti_entropy;
mod copies;
mod crowds;
mod detour;
mod inquirers;
mod relay;
mod search;
mod searches;
mod survey;
mod trail;
mod whereabouts;

pub use copies::Copies;
pub use inquirers::Inquirers;
pub use relay::{RelayMessage, Relays};
pub use search::Guide;
pub use searches::{Finished, Owner, Searches};
pub use survey::{Survey, SurveyMessage};
pub use whereabouts::{Target, Whereabouts};
