//! Converts a message of another version to the version in the grammar, without losing an element.
//!
//! What that version cannot express moves to a `SplmtryData` of the message, whose `PlcAndNm` is its former path.

use std::collections::BTreeMap;

use super::Element;
use super::grammar::{Field, Type, TypeIndex, Violation, check_element, check_message};

/// The former name of an element, and the present one.
const RENAMED_ELEMENTS: [(&str, &str); 5] = [
    ("BIC", "BICFI"),
    ("BICOrBEI", "AnyBIC"),
    // The agent that takes a charge.
    ("Pty", "Agt"),
    ("PrvsInstgAgt", "PrvsInstgAgt1"),
    ("PrvsInstgAgtAcct", "PrvsInstgAgt1Acct"),
];

/// An invalid child of one of these refuses the message, since the receiver acts on it.
const ESSENTIAL_PARENTS: [&str; 10] = [
    "GrpHdr",
    "CdtTrfTxInf",
    "TxInf",
    "TxInfAndSts",
    "Undrlyg",
    "CxlDtls",
    "PmtId",
    "PmtTpInf",
    "FinInstnId",
    "OrgnlTxRef",
];

/// Converts `root`, the child of a `Document` of any version, to that of `message_name`.
pub fn convert_message(root: &Element, message_name: &str) -> Result<Element, Violation> {
    let mut supplements = Vec::new();
    let type_index = TypeIndex::from_message_name(message_name);
    let path = format!("/{}", root.name);
    let mut converted = convert_element(root, &root.name, type_index, &path, &mut supplements)?;
    converted.children.extend(supplements);
    check_message(&mut converted, message_name)?;
    Ok(converted)
}

/// Returns the content of `element` under `name`. `path` is that of `element`.
fn convert_element(
    element: &Element,
    name: &str,
    type_index: TypeIndex,
    path: &str,
    supplements: &mut Vec<Element>,
) -> Result<Element, Violation> {
    let element_type = type_index.get_type();
    let mut converted = Element {
        attributes: element.attributes.clone(),
        text: element.text.clone(),
        ..Element::new(name)
    };
    if let Some(field) = find_omitted_alternative(element, element_type) {
        let child = convert_element(element, field.name, field.type_index, path, supplements);
        converted = Element::create_group(name, [child?]);
    } else if element_type.get_fields().is_empty() {
        converted.children = element.children.clone();
    } else {
        converted.children =
            convert_children(element, element_type.get_fields(), path, supplements)
                .map_err(|error| error.add_parent(name))?;
    }
    check_element(&mut converted, type_index)?;
    Ok(converted)
}

/// Later versions wrap some values in a choice: a code becomes `Cd`, a date `Dt` and a party `Pty`.
fn find_omitted_alternative<'a>(element: &Element, element_type: &'a Type) -> Option<&'a Field> {
    let Type::Choice(fields) = element_type else {
        return None;
    };
    let Some(child) = element.children.first() else {
        return fields
            .iter()
            .find(|field| matches!(field.name, "Cd" | "Dt"));
    };
    let has_child = |fields: &[Field]| find_field(fields, child).is_some();
    let mut alternatives = fields
        .iter()
        .filter(|field| matches!(field.name, "Pty" | "Agt"));
    alternatives
        .find(|field| !has_child(fields) && has_child(field.type_index.get_type().get_fields()))
}

fn find_field(fields: &[Field], child: &Element) -> Option<usize> {
    let find_name = |name: &str| fields.iter().position(|field| field.name == name);
    let renamed = RENAMED_ELEMENTS
        .iter()
        .find(|(former, _)| child.has_name(former));
    let index = find_name(&child.name).or_else(|| find_name(renamed?.1));
    index.filter(|_| child.namespace.is_none())
}

fn convert_children(
    parent: &Element,
    fields: &[Field],
    path: &str,
    supplements: &mut Vec<Element>,
) -> Result<Vec<Element>, Violation> {
    let is_essential =
        ESSENTIAL_PARENTS.contains(&parent.name.as_str()) || path.matches('/').count() == 1;
    let mut groups = vec![Vec::new(); fields.len()];
    let mut counts = BTreeMap::<_, usize>::new();
    for child in &parent.children {
        // As in XPath, the first element with a name needs no position.
        let count = counts.entry(&child.name).or_default();
        *count += 1;
        let path = &match count {
            1 => format!("{path}/{}", child.name),
            _ => format!("{path}/{}[{count}]", child.name),
        };
        let supplement_count = supplements.len();
        if let Some(index) = find_field(fields, child)
            && let field = &fields[index]
            && (is_essential || groups[index].len() < field.max_count)
        {
            match convert_element(child, field.name, field.type_index, path, supplements) {
                Ok(converted) => {
                    groups[index].push(converted);
                    continue;
                }
                Err(error) if is_essential || field.min_count > 0 => return Err(error),
                Err(_) => supplements.truncate(supplement_count),
            }
        }
        let location = Element::create_leaf("PlcAndNm", path);
        let envelope = Element::create_group("Envlp", [child.clone()]);
        supplements.push(Element::create_group("SplmtryData", [location, envelope]));
    }
    Ok(groups.into_iter().flatten().collect())
}
