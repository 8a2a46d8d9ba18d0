//! Tagged fields that a struct gains after its encoding has been released.
//!
//! Postcard writes a struct as its fields in order, so no field can be added to it. A struct that is named in an
//! [`extension!`] keeps its later fields in one member, `ext`. While they all have their default values, the struct has
//! exactly the bytes that it had without them. Otherwise those bytes follow a prefix:
//!
//! ```text
//! 0x80 0x00, the number of fields, and for each that differs from its default: tag, length, value
//! ```
//!
//! The first two bytes are a zero in an overlong form, which postcard never writes. So a reader can tell the two cases
//! apart, provided that the struct begins with a variable-length integer. Unsigned integers (a `u8` only below 128), strings,
//! sequences, maps, options, booleans and enums all do. Another struct with tagged fields does not.

mod lookahead;
#[cfg(test)]
mod tests;

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::ser::SerializeTupleStruct;
use serde::{Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use self::lookahead::{Lookahead, next};
use super::{codec, compat};

const MARKER: [u8; 2] = [0x80, 0x00];
/// The name by which a serializer sees a struct together with its prefix.
pub(super) const EXTENDED: &str = "Extended";
/// The name by which a search for additions sees the values of the tagged fields.
pub(super) const TAGGED: &str = "Tagged";

/// The tags and encoded values of the fields that differ from their defaults.
pub type Fields = Vec<(u32, ByteBuf)>;

/// Declares the tagged fields of a struct, and implements `Serialize` and `Deserialize` for that struct.
///
/// The struct derives both with `#[serde(remote = "Self")]`, and has the member `#[serde(skip)] ext`. A tag is never
/// used again for something else. A reader skips the tags that it does not know.
#[macro_export]
macro_rules! extension {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident for $owner:ident {
            $($(#[$field_attribute:meta])* $tag:literal => $field_visibility:vis $field:ident: $type:ty,)*
        }
    ) => {
        #[doc = concat!("The fields that `", stringify!($owner), "` has gained since format 7.")]
        $(#[$attribute])*
        #[derive(Clone, Debug, Default, PartialEq, serde::Serialize)]
        $visibility struct $name {
            $($(#[$field_attribute])* $field_visibility $field: $type,)*
        }

        impl $crate::base::extension::Extension for $name {
            fn fields(&self) -> $crate::base::extension::Fields {
                let fields = [None, $($crate::base::extension::unless_default($tag, &self.$field),)*];
                fields.into_iter().flatten().collect()
            }

            fn show_set_fields<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                use serde::ser::SerializeStruct;
                #[allow(unused_mut, reason = "an extension may have no fields")]
                let mut shown = serializer.serialize_struct(stringify!($name), 0)?;
                $(if self.$field != <$type>::default() {
                    shown.serialize_field(stringify!($field), &self.$field)?;
                })*
                shown.end()
            }

            #[deny(unreachable_patterns, reason = "two fields must not share a tag")]
            fn set_field(&mut self, tag: u32, _value: &[u8]) -> Result<(), $crate::base::codec::Error> {
                match tag {
                    $($tag => self.$field = $crate::base::codec::decode(_value)?,)*
                    _ => {}
                }
                Ok(())
            }
        }

        $crate::base::extension::extension!($name for $owner);
    };
    ($name:ident for $owner:ident) => {
        impl $crate::base::extension::Extensible for $owner {
            type Extension = $name;

            fn extension(&self) -> &$name {
                &self.ext
            }

            fn extension_mut(&mut self) -> &mut $name {
                &mut self.ext
            }

            fn serialize_base<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $owner::serialize(self, serializer)
            }

            fn deserialize_base<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $owner::deserialize(deserializer)
            }
        }

        impl serde::Serialize for $owner {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::base::extension::serialize(self, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $owner {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::base::extension::deserialize(deserializer)
            }
        }
    };
}
pub use extension;

/// The tagged fields of a struct.
pub trait Extension: Serialize {
    fn fields(&self) -> Fields;
    /// Shows a search for additions the fields that differ from their defaults, by name.
    fn show_set_fields<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;
    fn set_field(&mut self, tag: u32, value: &[u8]) -> Result<(), codec::Error>;
}

/// A struct with tagged fields. Its *base* is the rest of it. Only [`extension!`] implements this.
pub trait Extensible: Sized {
    type Extension: Extension;

    fn extension(&self) -> &Self::Extension;
    fn extension_mut(&mut self) -> &mut Self::Extension;
    fn serialize_base<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;
    fn deserialize_base<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error>;
}

pub fn unless_default<T: Default + PartialEq + Serialize>(tag: u32, value: &T) -> Option<(u32, ByteBuf)> {
    (*value != T::default()).then(|| (tag, compat::unwatched(|| codec::encode(value)).into()))
}

/// Sets the tagged fields apart from the struct that has them.
#[derive(Serialize)]
struct Tagged<E>(E);

struct SetFields<'a, E>(&'a E);

impl<E: Extension> Serialize for SetFields<'_, E> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.show_set_fields(serializer)
    }
}

struct Base<'a, T>(&'a T);

impl<T: Extensible> Serialize for Base<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_base(serializer)
    }
}

pub fn serialize<T: Extensible, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    /// JSON shows all the fields side by side.
    #[derive(Serialize)]
    struct Flat<B, E> {
        #[serde(flatten)]
        base: B,
        #[serde(flatten)]
        extension: E,
    }

    if serializer.is_human_readable() {
        return Flat { base: Base(value), extension: value.extension() }.serialize(serializer);
    }
    match value.extension().fields() {
        fields if fields.is_empty() => value.serialize_base(serializer),
        fields => {
            let mut extended = serializer.serialize_tuple_struct(EXTENDED, 1)?;
            extended.serialize_field(&(MARKER, fields, Base(value)))?;
            if compat::is_searching() {
                extended.serialize_field(&Tagged(SetFields(value.extension())))?;
            }
            extended.end()
        }
    }
}

pub fn deserialize<'de, T: Extensible, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    // Postcard writes nothing around a tuple, so this one stands for whatever comes next.
    deserializer.deserialize_tuple(usize::MAX, EitherForm(PhantomData))
}

struct EitherForm<T>(PhantomData<T>);

impl<'de, T: Extensible> Visitor<'de> for EitherForm<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a struct, with or without tagged fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rest: A) -> Result<T, A::Error> {
        if let Some(first) = integer_unless_marker(&mut rest)? {
            return T::deserialize_base(Lookahead { first, rest: &mut rest });
        }
        let fields: Fields = next(&mut rest)?;
        let first = next(&mut rest)?;
        let mut value = T::deserialize_base(Lookahead { first, rest: &mut rest })?;
        for (tag, field) in fields {
            value.extension_mut().set_field(tag, &field).map_err(A::Error::custom)?;
        }
        Ok(value)
    }
}

/// Reads a variable-length integer a byte at a time, since postcard would take the marker for a zero.
fn integer_unless_marker<'de, A: SeqAccess<'de>>(rest: &mut A) -> Result<Option<u64>, A::Error> {
    let mut bytes = [0; 10];
    for length in 1..=bytes.len() {
        bytes[length - 1] = next(rest)?;
        if bytes[..length] == MARKER {
            return Ok(None);
        } else if bytes[length - 1] < 0x80 {
            break;
        }
    }
    codec::decode(&bytes).map(Some).map_err(A::Error::custom)
}
