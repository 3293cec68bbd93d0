package client

import (
	"cmp"
	"reflect"
	"unicode/utf8"
)

// checkUTF8 refuses a string in value of which json.Marshal would replace bytes. name is that of value's field.
func checkUTF8(value reflect.Value, name string) (err error) {
	switch kind := value.Kind(); {
	case kind == reflect.String && !utf8.ValidString(value.String()):
		return &Error{Code: CodeInvalid, Message: name + " is not valid UTF-8; for a file, use ContentBase64 or PathBase64"}
	case kind == reflect.Pointer || kind == reflect.Interface:
		return checkUTF8(value.Elem(), name)
	case kind == reflect.Struct:
		for field, member := range value.Fields() {
			if field.IsExported() {
				err = cmp.Or(err, checkUTF8(member, field.Name))
			}
		}
	case kind == reflect.Map || kind == reflect.Slice && value.Type().Elem().Kind() != reflect.Uint8:
		for key, element := range value.Seq2() {
			err = cmp.Or(err, checkUTF8(key, name), checkUTF8(element, name))
		}
	}
	return err
}
