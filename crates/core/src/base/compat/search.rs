//! A serializer that writes nothing, and stops with an error at the first addition to a format.

use serde::ser::{self, Serialize, Serializer};

use super::{Addition, REPORTS, Types};
use crate::base::extension::{EXTENDED, TAGGED};

type Name = &'static str;
type Outcome<T = ()> = Result<T, Addition>;

#[derive(Clone, Copy)]
pub(super) struct Search {
    types: &'static Types,
    /// The next struct has tagged fields, which have just been passed.
    is_extended: bool,
    /// The struct whose fields are being searched.
    owner: Name,
}

impl ser::Error for Addition {
    fn custom<T: std::fmt::Display>(problem: T) -> Addition {
        panic!("every type here can be encoded, but {problem}")
    }
}

impl Search {
    pub fn within(types: &'static Types) -> Search {
        Search { types, is_extended: false, owner: "" }
    }

    fn enter_variant(self, name: Name, variant: Name) -> Outcome<Search> {
        if self.types.lacks_variant(name, variant) {
            Err(Addition::Variant(name, variant))
        } else {
            Ok(Search::within(self.types))
        }
    }
}

macro_rules! pass_over {
    ($($method:ident($($argument:ty)?))*) => {
        $(fn $method(self $(, _: $argument)?) -> Outcome {
            Ok(())
        })*
    };
}

impl Serializer for Search {
    type Ok = ();
    type Error = Addition;
    type SerializeSeq = Search;
    type SerializeTuple = Search;
    type SerializeTupleStruct = Search;
    type SerializeTupleVariant = Search;
    type SerializeMap = Search;
    type SerializeStruct = Search;
    type SerializeStructVariant = Search;

    pass_over! {
        serialize_bool(bool) serialize_char(char) serialize_f32(f32) serialize_f64(f64)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_str(&str) serialize_bytes(&[u8]) serialize_none() serialize_unit() serialize_unit_struct(Name)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Outcome {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Outcome {
        value.serialize(Search { is_extended: self.is_extended && name != TAGGED, ..self })
    }

    fn serialize_seq(self, _: Option<usize>) -> Outcome<Search> {
        Ok(self)
    }

    fn serialize_map(self, _: Option<usize>) -> Outcome<Search> {
        Ok(self)
    }

    fn serialize_tuple(self, _: usize) -> Outcome<Search> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, name: Name, _: usize) -> Outcome<Search> {
        Ok(Search { is_extended: name == EXTENDED, ..self })
    }

    fn serialize_struct(self, name: Name, _: usize) -> Outcome<Search> {
        if self.is_extended && !self.types.extended.contains(name) {
            return Err(Addition::TaggedField(name));
        }
        Ok(Search { is_extended: false, owner: name, ..self })
    }

    fn serialize_unit_variant(self, name: Name, _: u32, variant: Name) -> Outcome {
        self.enter_variant(name, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Outcome {
        value.serialize(self.enter_variant(name, variant)?)
    }

    fn serialize_tuple_variant(self, name: Name, _: u32, variant: Name, _: usize) -> Outcome<Search> {
        self.enter_variant(name, variant)
    }

    fn serialize_struct_variant(self, name: Name, _: u32, variant: Name, _: usize) -> Outcome<Search> {
        self.enter_variant(name, variant)
    }
}

macro_rules! search_each_member {
    ($($compound:ident: $($method:ident($($key:ty)?)),+;)*) => {
        $(impl ser::$compound for Search {
            type Ok = ();
            type Error = Addition;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $key,)? value: &T) -> Outcome {
                value.serialize(*self)
            })+

            fn end(self) -> Outcome {
                Ok(())
            }
        })*
    };
}

search_each_member! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStructVariant: serialize_field(Name);
}

impl ser::SerializeStruct for Search {
    type Ok = ();
    type Error = Addition;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, field: Name, value: &T) -> Outcome {
        match self.types.lacks_field(self.owner, field) {
            true if REPORTS.contains(&self.owner) => Ok(()),
            true => Err(Addition::Tag(self.owner, field)),
            false => value.serialize(*self),
        }
    }

    fn end(self) -> Outcome {
        Ok(())
    }
}
