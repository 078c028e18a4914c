// Each decision has a dialog of its own, so no answer can reach another's.

import { parse } from "./api.js";
import { html } from "./view.js";

let person = "";

export const field = (label, name, attributes = {}) => html("label", {}, label, html("input", { name, autocomplete: "off", ...attributes }));
export const nameField = () => field("Your name, for the record", "by", { maxlength: 100, value: person });

export function jsonOf(text) {
  try {
    return parse(text);
  } catch {
    throw new Error(`That is not JSON. A text needs its quotation marks, as in ${JSON.stringify(text)}.`);
  }
}

// decide shows what is at stake, and gives act the fields. It opens at its title, so that a stray Enter decides nothing.
// A request that has left cannot be cancelled, so the dialog then stays until its answer.
export function decide({ id, verb, subject, colour, body, fields, act }) {
  const error = html("p", { id: `${id}-error`, role: "alert" });
  const cancel = html("button", { id: "cancel", type: "button" }, "Go back");
  const controls = html("fieldset", {}, ...fields, error, html("button", { id: "confirm", class: colour }, verb), " ", cancel);
  const title = html("h2", { tabindex: -1, autofocus: "", class: colour }, `${verb}: ${subject}`);
  const form = html("form", {}, title, html("div", { class: "stake" }, ...body), controls);
  const dialog = html("dialog", { id }, form);
  cancel.onclick = () => dialog.remove();
  dialog.onclose = () => (controls.disabled && dialog.isConnected ? dialog.showModal() : dialog.remove()); // a second Escape cannot be refused
  dialog.oncancel = () => !controls.disabled;
  form.onsubmit = async (event) => {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(form));
    person = values.by ?? person;
    controls.disabled = true;
    error.textContent = "";
    try {
      await act(values);
      dialog.remove();
    } catch (failure) {
      error.textContent = failure.message + (failure.unanswered ? ". It may have taken effect all the same." : "");
      controls.disabled = false;
    }
  };
  document.body.append(dialog);
  dialog.showModal();
}
