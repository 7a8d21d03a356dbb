package message

import (
	"reflect"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestPartsOfLoansLeaveOutNoField(t *testing.T) {
	for field := range reflect.TypeFor[Loans]().Fields() {
		var loans Loans
		switch value := reflect.ValueOf(&loans).Elem().FieldByIndex(field.Index); {
		case field.Name == "Audits":
			loans.Audits = []Audits{{Offered: []step.Audit{{Task: &step.Task{}}}}}
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		default:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		}
		if parts := loans.Parts(); len(parts) != 1 || !reflect.DeepEqual(parts[0], &loans) {
			t.Errorf("%s is lost", field.Name)
		}
	}
}
