//! Decodes a postcard value whose first integer has been read already. Serde has no way to put it back.

use std::marker::PhantomData;

use serde::de::value::U64Deserializer;
use serde::de::{DeserializeSeed, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer, forward_to_deserialize_any};

/// `first` is a number, a length or a variant, depending on the type that is asked for.
pub(super) struct Lookahead<'a, A> {
    pub first: u64,
    pub rest: &'a mut A,
}

pub(super) fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(rest: &mut A) -> Result<T, A::Error> {
    next_seed(rest, PhantomData)
}

fn next_seed<'de, S: DeserializeSeed<'de>, A: SeqAccess<'de>>(
    rest: &mut A,
    seed: S,
) -> Result<S::Value, A::Error> {
    rest.next_element_seed(seed)?.ok_or_else(|| Error::custom("the value is cut short"))
}

type Names = &'static [&'static str];

impl<'de, A: SeqAccess<'de>> Deserializer<'de> for Lookahead<'_, A> {
    type Error = A::Error;

    forward_to_deserialize_any!(i8 i16 i32 i64 f32 f64 char unit unit_struct identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, A::Error> {
        panic!("a struct with tagged fields must begin with a variable-length unsigned integer")
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        match self.first {
            0 | 1 => visitor.visit_bool(self.first == 1),
            _ => Err(Error::custom("not a boolean")),
        }
    }

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        match self.first {
            0..0x80 => visitor.visit_u64(self.first),
            _ => Err(Error::custom("the first byte is above 127")),
        }
    }

    fn deserialize_u16<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_u64(self.first)
    }

    fn deserialize_u32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_u64(self.first)
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_u64(self.first)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        self.deserialize_byte_buf(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        self.deserialize_byte_buf(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        self.deserialize_byte_buf(visitor)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_byte_buf((0..self.first).map(|_| next::<u8, A>(self.rest)).collect::<Result<_, _>>()?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        match self.first {
            0 => visitor.visit_none(),
            1 => next_seed(self.rest, Present(visitor)),
            _ => Err(Error::custom("not an option")),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_seq(Items { first: None, left: self.first, rest: self.rest })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_map(Items { first: None, left: self.first, rest: self.rest })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_seq(Items { first: Some(self.first), left: length as u64, rest: self.rest })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: Names, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_enum(self)
    }
}

impl<'de, A: SeqAccess<'de>> EnumAccess<'de> for Lookahead<'_, A> {
    type Error = A::Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), A::Error> {
        Ok((seed.deserialize(U64Deserializer::<A::Error>::new(self.first))?, self))
    }
}

impl<'de, A: SeqAccess<'de>> VariantAccess<'de> for Lookahead<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        next_seed(self.rest, seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, A::Error> {
        visitor.visit_seq(Items { first: None, left: length as u64, rest: self.rest })
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, A::Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}

/// Decodes the content of an option.
struct Present<V>(V);

impl<'de, V: Visitor<'de>> DeserializeSeed<'de> for Present<V> {
    type Value = V::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(deserializer)
    }
}

/// The fields of a struct, or the items of a sequence or map. The next of them begins with `first`, if that is set.
struct Items<'a, A> {
    first: Option<u64>,
    left: u64,
    rest: &'a mut A,
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Items<'_, A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        match self.first.take() {
            Some(first) => seed.deserialize(Lookahead { first, rest: &mut *self.rest }).map(Some),
            None => next_seed(self.rest, seed).map(Some),
        }
    }
}

impl<'de, A: SeqAccess<'de>> MapAccess<'de> for Items<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        next_seed(self.rest, seed)
    }
}
