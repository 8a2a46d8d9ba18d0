//! Writes a history out for other checkers, such as the one in `tools/porcupine`.

use std::io::{self, Write};

use serde_json::{Value, json};

use crate::record::{Action, Digest, History, KeyId, Operation, Status};

impl History {
    /// One JSON object on each line. Keys are in hexadecimal, which keeps their order.
    pub fn write_json(&self, mut out: impl Write) -> io::Result<()> {
        for (_, operation) in self.operations() {
            let mut line = self.describe(operation);
            line["client"] = operation.timing.client.into();
            line["invoked"] = operation.timing.invoked.into();
            line["completed"] = operation.timing.completed.into();
            line["status"] = match operation.status {
                Status::Ok => "ok".into(),
                Status::Refused => "refused".into(),
                Status::Unknown => "unknown".into(),
            };
            writeln!(out, "{line}")?;
        }
        out.flush()
    }

    fn describe(&self, operation: &Operation) -> Value {
        let key = |id: KeyId| hex(self.key(id));
        let digest = |value: Digest| format!("{:016x}", value.0);
        match operation.action {
            Action::Put { key: id, value } => json!({"op": "put", "key": key(id), "value": digest(value)}),
            Action::Delete { key: id } => json!({"op": "delete", "key": key(id)}),
            Action::Get { key: id, value } => {
                json!({"op": "get", "key": key(id), "value": value.map(digest)})
            }
            Action::Clear { from, to, cursor } => {
                json!({"op": "clear", "from": key(from), "to": to.map(key), "cursor": cursor.map(key)})
            }
            Action::Scan(ref page) => json!({
                "op": "scan",
                "from": key(page.from),
                "to": page.to.map(key),
                "reverse": page.reverse,
                "cursor": page.cursor.map(key),
                "rows": self.rows(page).iter().map(|row| [key(row.key), digest(row.value)]).collect::<Vec<_>>(),
            }),
            Action::Misanswered(ref what) => json!({"op": "misanswered", "what": what}),
        }
    }
}

pub(crate) fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
